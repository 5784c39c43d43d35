package dev.mover.faults.schedules;

import com.google.common.primitives.Longs;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;

/** Stores each key as a branch and each value as a root commit. */
final class RepositoryConnection implements ResourceConnection {
  private static final String REF_PREFIX = "refs/heads/key-";

  private final SmartHttpClient client;
  private final String name;
  private final Map<ObjectId, Long> valuesByCommit;
  private final Map<String, ObjectId> knownRefs = new HashMap<>();
  private volatile boolean sendsChunkedPushes;

  /** All connections to one repository share {@code valuesByCommit}. */
  RepositoryConnection(SmartHttpClient client, String name, Map<ObjectId, Long> valuesByCommit) {
    this.client = client;
    this.name = name;
    this.valuesByCommit = valuesByCommit;
  }

  /** A gateway streams a push that has no Content-Length. */
  void enableChunkedPushes() {
    sendsChunkedPushes = true;
  }

  /** Overwriting a key requires that this connection has read or written its current value. */
  @Override
  public void writeValue(int key, long value) throws IOException {
    String ref = REF_PREFIX + key;
    CommitPack commit =
        CommitPack.create(
            ObjectId.zeroId(), ObjectId.zeroId(), Longs.toByteArray(value), "Write " + value);
    valuesByCommit.put(commit.commitId(), value);
    SmartHttpClient.RefCommand command =
        new SmartHttpClient.RefCommand(
            ref, knownRefs.getOrDefault(ref, ObjectId.zeroId()), commit.commitId());
    SmartHttpClient.PackSource pack =
        sendsChunkedPushes
            ? commit.pack()::writeTo
            : new SmartHttpClient.BufferedPack(commit.pack());
    Map<String, String> rejections = client.push(name, List.of(command), pack);
    if (!rejections.isEmpty()) {
      throw new IOException("the push was rejected: " + rejections);
    }
    knownRefs.put(ref, commit.commitId());
  }

  @Override
  public Map<Integer, Long> readValues(int keyCount) throws IOException {
    knownRefs.clear();
    knownRefs.putAll(
        client.listRefs(
            name, SmartHttpClient.Service.UPLOAD_PACK, ref -> ref.startsWith(REF_PREFIX)));
    Map<Integer, Long> values = new HashMap<>();
    knownRefs.forEach(
        (ref, commitId) ->
            values.put(
                Integer.parseInt(ref.substring(REF_PREFIX.length())),
                valuesByCommit.get(commitId)));
    return values;
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
