package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Iterables;
import dev.mover.git.proto.Manifest;
import dev.mover.git.refs.Ref;
import dev.mover.git.refs.RefDigests;
import dev.mover.git.refs.RefFiles;
import dev.mover.git.refs.RefPager;
import dev.mover.git.refs.RefTable;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.Digest;
import dev.mover.runtime.background.BackgroundScheduler;
import dev.mover.runtime.background.ProcessorMeter;
import dev.mover.runtime.file.FileTree;
import dev.mover.storage.spi.CorruptCopyException;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Compares the ref files with a manifest, and describes the differences. */
final class RefVerifier {
  private static final int MAX_REPORTED_COUNT = 10;

  /** The refs in the files, and how they differ from the manifest, or null if they do not. */
  record LoadedRefs(RefTable refs, @Nullable String mismatch) {}

  private final RefFiles files;
  private final Digest expectedDigest;
  private final String expectedHeadTarget;
  private final Set<String> differences = new LinkedHashSet<>();
  private RefTable storedRefs = RefTable.EMPTY;

  RefVerifier(RefFiles files, Manifest manifest) {
    this.files = files;
    this.expectedDigest = RepositoryState.computeRefDigest(manifest);
    this.expectedHeadTarget = manifest.getHead().getTarget().toString(ISO_8859_1);
  }

  LoadedRefs loadRefs() throws IOException {
    Digest digest = readStoredRefs();
    if (!digest.equals(expectedDigest)) {
      explainDigest(digest);
    }
    return new LoadedRefs(storedRefs, differences.isEmpty() ? null : describeDifferences());
  }

  /**
   * Throws {@link CorruptCopyException} on any difference.
   *
   * @param expectedRefs the manifest's refs, if known; only used to describe differences
   */
  void verifyRefs(@Nullable RefTable expectedRefs) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    Digest digest = files.scanRefs(_ -> meter.awaitSliceIfDue(), this::addDifference);
    files.scanRootRefs(this::addDifference);
    if (!digest.equals(expectedDigest)) {
      readStoredRefs();
      try {
        if (expectedRefs != null) {
          compareRefs(expectedRefs);
        }
        explainDigest(digest);
      } finally {
        storedRefs.releasePages();
      }
    }
    throwIfDifferent();
  }

  /** Throws {@link CorruptCopyException} on any difference, even one that keeps the digest. */
  void verifyEachRef(RefTable expectedRefs) throws IOException {
    var _ = compareEachRef(expectedRefs);
    throwIfDifferent();
  }

  /**
   * Like {@link #verifyRefs} and {@link #verifyEachRef}, but scans intact files only once.
   *
   * @param refsKnown false if {@code loadedRefs} were loaded from modified files
   */
  void verifyListedRefs(FileTree tree, RefTable loadedRefs, boolean refsKnown) throws IOException {
    Digest digest = compareEachRef(loadedRefs);
    if (!digest.equals(expectedDigest)
        || tree.entries().stream().anyMatch(RefFiles::mayBeRootRef)) {
      differences.clear();
      verifyRefs(refsKnown ? loadedRefs : null);
      verifyEachRef(loadedRefs);
    }
    throwIfDifferent();
  }

  /** Returns the digest of the files. */
  private Digest compareEachRef(RefTable expectedRefs) throws IOException {
    ProcessorMeter meter = BackgroundScheduler.PROCESS.createProcessorMeter();
    AtomicInteger refCount = new AtomicInteger();
    Digest digest =
        files.scanRefs(
            ref -> {
              meter.awaitSliceIfDue();
              refCount.incrementAndGet();
              addIfDifferent(ref.getName(), ref.getId(), expectedRefs.getValue(ref.getName()));
            },
            this::addDifference);
    if (refCount.get() != expectedRefs.getRefCount()) {
      addDifference("the files have " + refCount + " refs, expected " + expectedRefs.getRefCount());
    }
    return digest;
  }

  private void throwIfDifferent() throws CorruptCopyException {
    if (!differences.isEmpty()) {
      throw new CorruptCopyException(describeDifferences());
    }
  }

  private Digest readStoredRefs() throws IOException {
    RefPager pager = files.openPager();
    try {
      RefTable.Builder refs = new RefTable.Builder(pager);
      ProcessorMeter meter = BackgroundScheduler.PROCESS.createUrgentProcessorMeter();
      Digest digest =
          files.scanRefs(
              ref -> {
                refs.addRef(ref);
                meter.awaitSliceIfDue();
              },
              this::addDifference);
      storedRefs = refs.build();
      return digest;
    } catch (IOException | RuntimeException e) {
      pager.abort();
      throw e;
    }
  }

  private void compareRefs(RefTable expectedRefs) {
    for (Ref ref : Iterables.concat(storedRefs, expectedRefs)) {
      addIfDifferent(ref.getName(), expectedRefs.getValue(ref.getName()));
    }
  }

  /** The digest is a sum, so it identifies a single added ref even without the expected refs. */
  private void explainDigest(Digest digest) throws IOException {
    Digest excess = digest.minus(expectedDigest);
    for (Ref ref : storedRefs) {
      if (RefDigests.hashRef(ref.getName(), ref.getId()).equals(excess)) {
        addIfDifferent(ref.getName(), ObjectId.zeroId());
      }
    }
    String headTarget = files.readHeadTarget();
    if (headTarget != null && !headTarget.equals(expectedHeadTarget)) {
      addDifference("HEAD is " + headTarget + ", expected " + expectedHeadTarget);
    }
    if (differences.isEmpty()) {
      addDifference("digest of the refs is " + digest + ", expected " + expectedDigest);
    }
  }

  private void addIfDifferent(String name, ObjectId expectedId) {
    addIfDifferent(name, storedRefs.getValue(name), expectedId);
  }

  private void addIfDifferent(String name, ObjectId id, ObjectId expectedId) {
    if (!id.equals(expectedId)) {
      addDifference(name + " is " + describeValue(id) + ", expected " + describeValue(expectedId));
    }
  }

  private void addDifference(String difference) {
    differences.add(differences.size() < MAX_REPORTED_COUNT ? difference : "and more");
  }

  private String describeDifferences() {
    return PacketLines.decodeText(String.join("; ", differences));
  }

  private static String describeValue(ObjectId id) {
    return id.equals(ObjectId.zeroId()) ? "absent" : id.name();
  }
}
