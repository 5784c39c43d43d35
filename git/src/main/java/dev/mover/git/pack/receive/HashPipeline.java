package dev.mover.git.pack.receive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.mover.git.pack.WorkingMemory;
import dev.mover.git.pack.object.GitObject;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.util.sha1.SHA1;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;

/**
 * Computes object ids with SHA-1 collision detection. That is several times slower than decoding
 * the objects, so a large push hashes them on other threads. Callbacks run on the caller's thread.
 */
final class HashPipeline {
  /** Larger blobs are hashed as a stream. */
  static final int MAX_QUEUED_BLOB_BYTES = 16 << 20;

  private static final int MAX_QUEUED_BYTES = 48 << 20;
  private static final int MIN_QUEUED_OBJECT_BYTES = 4 << 10;
  private static final int SYNCHRONOUS_ALLOWANCE_BYTES = 8 << 20;
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  private static final Executor EXECUTOR =
      Executors.newFixedThreadPool(
          THREAD_COUNT, Thread.ofPlatform().daemon().name("git-hash-", 0).factory());

  @FunctionalInterface
  interface Callback {
    void acceptId(ObjectId id) throws IOException;
  }

  private record Task(CompletableFuture<ObjectId> id, int sizeBytes, Callback callback) {}

  private final WorkingMemory memory;
  private final SHA1 hasher = SHA1.newInstance();
  private final Deque<Task> tasks = new ArrayDeque<>();
  private long submittedBytes;
  private long queuedBytes;
  private long reservedBytes;

  HashPipeline(WorkingMemory memory) {
    this.memory = memory;
  }

  /** Returns the bytes that precede an object's content in the hash that is its id. */
  static byte[] encodeHashPrefix(int type, long sizeBytes) {
    return (Constants.typeString(type) + ' ' + sizeBytes + '\0').getBytes(US_ASCII);
  }

  /** Runs {@code callback} during this call or a later one on this pipeline. */
  void submitObject(GitObject object, Callback callback) throws IOException {
    int sizeBytes = object.content().length;
    submittedBytes += sizeBytes;
    if (sizeBytes < MIN_QUEUED_OBJECT_BYTES
        || submittedBytes < SYNCHRONOUS_ALLOWANCE_BYTES
        || !acquireCapacity(sizeBytes)) {
      callback.acceptId(computeId(hasher.reset(), object));
      return;
    }
    queuedBytes += sizeBytes;
    Supplier<ObjectId> id = () -> computeId(SHA1.newInstance(), object);
    tasks.add(new Task(CompletableFuture.supplyAsync(id, EXECUTOR), sizeBytes, callback));
  }

  /** Runs the callbacks of all submitted objects. */
  void completeAll() throws IOException {
    while (!tasks.isEmpty()) {
      completeOldest();
    }
  }

  private boolean acquireCapacity(int sizeBytes) throws IOException {
    while (!tasks.isEmpty()
        && (tasks.element().id().isDone() || queuedBytes + sizeBytes > MAX_QUEUED_BYTES)) {
      completeOldest();
    }
    long missingBytes = Math.max(0, queuedBytes + sizeBytes - reservedBytes);
    if (sizeBytes > MAX_QUEUED_BYTES || !memory.tryReserveBytes(missingBytes)) {
      return false;
    }
    reservedBytes += missingBytes;
    return true;
  }

  private void completeOldest() throws IOException {
    Task task = tasks.remove();
    queuedBytes -= task.sizeBytes();
    try {
      task.callback().acceptId(task.id().join());
    } catch (CompletionException e) {
      throw e.getCause() instanceof Sha1CollisionException collision ? collision : e;
    }
  }

  private static ObjectId computeId(SHA1 hasher, GitObject object) {
    hasher.update(encodeHashPrefix(object.type(), object.content().length));
    hasher.update(object.content());
    return hasher.toObjectId();
  }
}
