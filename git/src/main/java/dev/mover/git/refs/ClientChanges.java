package dev.mover.git.refs;

import com.google.common.collect.Collections2;
import com.google.common.primitives.ImmutableLongArray;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.wire.ImportRequest;
import dev.mover.protocol.RefSet;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.Constants;

/**
 * The refs, HEAD included, that clients have changed and no import has resolved since. An import
 * compares values, which do not show that a client has changed a ref and changed it back. Not
 * thread-safe.
 */
public final class ClientChanges {
  /** Bounds the memory. With more names, every ref counts as changed. */
  private static final int MAX_NAME_COUNT = 100_000;

  private final Set<Long> nameHashes = new HashSet<>();
  private boolean hasAllNames;
  private long lastVersion;

  /** Adds the records that are newer than those of earlier calls. These remove no earlier name. */
  public void addRecords(ReflogReader reflog) throws IOException {
    long afterVersion = lastVersion;
    Set<Long> resolvedHashes = new HashSet<>();
    for (ReflogRecord record; !hasAllNames && (record = reflog.readRecord()) != null; ) {
      lastVersion = Math.max(lastVersion, record.getVersion());
      if (record.getVersion() <= afterVersion || record.getResolvesAllNames()) {
        return;
      }
      resolvedHashes.addAll(record.getResolvedNameHashesList());
      if (record.getOrigin() == ReflogRecord.Origin.CLIENT) {
        List<Long> changedHashes =
            hashNames(
                RefUpdate.readAll(record.getRefUpdates().newInput()), record.getChangesHead());
        addHashes(Collections2.filter(changedHashes, hash -> !resolvedHashes.contains(hash)));
      }
    }
  }

  public void addHashes(Collection<Long> hashes) {
    for (long hash : hashes) {
      hasAllNames |= !hasAllNames && nameHashes.add(hash) && nameHashes.size() > MAX_NAME_COUNT;
    }
  }

  public boolean containsHash(long hash) {
    return hasAllNames || nameHashes.contains(hash);
  }

  public RefSet toRefSet() {
    return hasAllNames
        ? RefSet.newBuilder().setHasAllNames(true).build()
        : RefSet.newBuilder().addAllNameHashes(nameHashes).build();
  }

  /** Returns the elements of a {@link RefSet} for one write. An import owns its checkpoints. */
  public static List<Long> hashNames(List<RefUpdate> updates, boolean changesHead) {
    ImmutableLongArray.Builder hashes = ImmutableLongArray.builder(updates.size() + 1);
    for (RefUpdate update : updates) {
      if (!update.name().startsWith(ImportRequest.CHECKPOINT_PREFIX)) {
        hashes.add(ImportRequest.hashRefName(update.name()));
      }
    }
    if (changesHead) {
      hashes.add(ImportRequest.hashRefName(Constants.HEAD));
    }
    return hashes.build().asList();
  }
}
