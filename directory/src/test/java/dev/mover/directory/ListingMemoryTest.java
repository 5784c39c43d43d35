package dev.mover.directory;

import static dev.mover.directory.DirectoryCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.memory.MemoryPool;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListingMemoryTest {
  @Test
  void listingWaitsForMemoryAndALookupDoesNot(@TempDir Path root) throws Exception {
    MemoryBudget budget = MemoryBudget.PROCESS;
    long poolBytes = budget.getMaxBytes(MemoryPool.RESPONSES);
    DirectoryQuery query =
        DirectoryQuery.newBuilder()
            .setResources(DirectoryQuery.ListResources.getDefaultInstance())
            .build();
    try (DirectoryCluster cluster = new DirectoryCluster(root, Settings.DEFAULTS);
        SyntheticNamespace _ = new SyntheticNamespace("ns-1", cluster)) {
      assertThat(cluster.client.query(query).getResourcesList()).isEmpty();
      FutureTask<DirectoryPage> listing = new FutureTask<>(() -> cluster.client.query(query));
      budget.addUsage(MemoryPool.RESPONSES, poolBytes);
      try {
        Thread.startVirtualThread(listing);
        waitUntil(() -> listing.isDone() || budget.getWaiterCount(MemoryPool.RESPONSES) > 0);

        assertThat(cluster.client.findResourceByName("absent")).isEmpty();
        assertThat(listing).isNotDone();
      } finally {
        budget.addUsage(MemoryPool.RESPONSES, -poolBytes);
      }

      assertThat(listing.get().getResourcesList()).isEmpty();
    }
  }
}
