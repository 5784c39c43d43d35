package dev.mover.directory;

import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.plan.ClusterWork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the directory's unfinished moves and drains. */
public final class ClusterWorkReader {
  private static final int PAGE_SIZE = 5_000;

  private ClusterWorkReader() {}

  public static ClusterWork readWork(DirectoryClient directory, List<NamespaceStatus> namespaces)
      throws IOException {
    List<MoveRecord> moves = new ArrayList<>();
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder().setLimit(PAGE_SIZE);
    query.getMovesBuilder().setUnfinished(true);
    directory.forEachPage(query.build(), page -> moves.addAll(page.getMovesList()));
    return new ClusterWork(namespaces, listDrains(directory), moves, System.currentTimeMillis());
  }

  /** Returns the latest drain of each namespace. */
  public static List<DrainRecord> listDrains(DirectoryClient directory) throws IOException {
    List<DrainRecord> drains = new ArrayList<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder()
            .setTable(DirectoryQuery.Table.DRAINS)
            .setLimit(PAGE_SIZE)
            .build(),
        page -> drains.addAll(page.getDrainsList()));
    return drains;
  }
}
