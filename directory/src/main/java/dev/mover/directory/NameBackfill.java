package dev.mover.directory;

import dev.mover.protocol.BackupStatus;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.ResourceRecord;
import dev.mover.rpc.service.NamespaceClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Names the copies that nodes of feature level 1 have created. One thread uses it. */
final class NameBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(NameBackfill.class);
  private static final int COMMAND_CONCURRENCY = 64;

  private final LocalDirectory directory;

  /** The copies that the directory has no record of stay unnamed, and cause no further pass. */
  private final Map<String, Long> unknownCountsByNamespace = new HashMap<>();

  NameBackfill(LocalDirectory directory) {
    this.directory = directory;
  }

  void backfillNames() throws IOException {
    if (!directory.maintainsBackup()) {
      return;
    }
    for (NamespaceStatus namespace : directory.listNamespaces()) {
      String name = namespace.getRecord().getName();
      long unnamedCount =
          BackupReplicator.findStatus(namespace).map(BackupStatus::getUnnamedCopyCount).orElse(0L);
      if (unnamedCount > 0 && unnamedCount != unknownCountsByNamespace.getOrDefault(name, 0L)) {
        try {
          unknownCountsByNamespace.put(name, nameCopies(directory.connect(namespace.getRecord())));
        } catch (IOException e) {
          LOG.warn("The backfill of names will be retried: {}", e.getMessage());
        }
      }
    }
  }

  /** Returns the number of copies that the directory has no record of. */
  private long nameCopies(NamespaceClient namespace) throws IOException {
    AtomicLong unknownCount = new AtomicLong();
    namespace.forEachPage(
        ListCopiesRequest.newBuilder().setExcludeNamed(true),
        page -> unknownCount.addAndGet(namePage(namespace, page)));
    return unknownCount.get();
  }

  private int namePage(NamespaceClient namespace, List<CopyRecord> page) throws IOException {
    Map<String, String> namesById = readNames(page);
    List<CopyRecord> known =
        page.stream().filter(copy -> namesById.containsKey(copy.getId().getResourceId())).toList();
    ParallelTasks.runAll(
        known,
        COMMAND_CONCURRENCY,
        copy -> {
          NamespaceCommand.Builder command = NamespaceCommand.newBuilder().setCopy(copy.getId());
          command
              .getSetNameBuilder()
              .setName(Objects.requireNonNull(namesById.get(copy.getId().getResourceId())));
          namespace.executeCommand(command.build());
        });
    return page.size() - known.size();
  }

  private Map<String, String> readNames(List<CopyRecord> copies) throws IOException {
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    DirectoryQuery.Ids.Builder ids = query.getResourceIdsBuilder();
    copies.forEach(copy -> ids.addIds(copy.getId().getResourceId()));
    directory.log().awaitReadIndex();
    Map<String, String> namesById = new HashMap<>();
    for (ResourceRecord resource :
        directory.store().read(state -> state.query(query.build())).getResourcesList()) {
      namesById.put(resource.getId(), resource.getName());
    }
    return namesById;
  }
}
