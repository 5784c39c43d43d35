package dev.mover.bench.resource;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.bench.client.ObjectSink;
import dev.mover.bench.client.PackEncoder;
import dev.mover.bench.client.SmartHttpClient;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.zip.Deflater;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.TreeFormatter;

/**
 * Generates a linear history whose pack has the proportions of git/git's: per commit 3 KB of pack,
 * 1.9 trees, 1.3 blobs and 70 KB of inflated content. As in a pack that git wrote, the commits come
 * first, and older versions of a path are deltas against newer ones. The pack is held in memory.
 */
public final class DeltaPackGenerator {
  private static final int PACK_BYTES_PER_FILE = 128 << 10;
  private static final int MIN_FILE_COUNT = 8;
  private static final int MAX_FILE_COUNT = 4800;
  private static final int FILES_PER_DIRECTORY = 170;
  private static final double ROOT_FILE_FRACTION = 0.11;
  private static final double ROOT_CHANGE_PROBABILITY = 0.31;
  private static final double SECOND_CHANGE_PROBABILITY = 0.28;

  /** Every fifth file is small, and a change rewrites it. A change to another is an edit. */
  private static final int SMALL_FILE_INTERVAL = 5;

  private static final int SMALL_FILE_BYTES = 7000;
  private static final int LARGE_FILE_BYTES = 38_000;
  private static final int EDIT_BYTES = 2300;
  private static final int MESSAGE_BYTES = 620;
  private static final byte[] TEXT = FileContents.generateText(new SplittableRandom(0), 1 << 20);

  /**
   * A path. A tree has children, and {@code idOffset} is that of the id in the parent's content.
   */
  private record Node(VersionChain versions, List<Node> children, int idOffset) {}

  private final SplittableRandom random;
  private final Deflater deflater;
  private final List<VersionChain> trees = new ArrayList<>();
  private final List<VersionChain> blobs = new ArrayList<>();
  private final List<PackEncoder.DeflatedEntry> commitEntries = new ArrayList<>();
  private final List<ObjectId> commitIds = new ArrayList<>();
  private final int rootFileCount;
  private final Node root;
  private long packedBytes;

  private DeltaPackGenerator(long seed, long sizeBytes, Deflater deflater) {
    this.deflater = deflater;
    random = new SplittableRandom(seed);
    int fileCount = Math.clamp(sizeBytes / PACK_BYTES_PER_FILE, MIN_FILE_COUNT, MAX_FILE_COUNT);
    rootFileCount = (int) Math.ceil(fileCount * ROOT_FILE_FRACTION);
    int directoryCount = Math.ceilDiv(fileCount - rootFileCount, FILES_PER_DIRECTORY);
    root =
        createTree(rootFileCount, directoryCount, (fileCount - rootFileCount) / directoryCount, 0);
  }

  /** Returns main, {@code refCount - 1} tags, and a pack of about {@code sizeBytes}. */
  static PackedHistory.Content generateContent(long seed, long sizeBytes, int refCount) {
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      DeltaPackGenerator generator = new DeltaPackGenerator(seed, sizeBytes, deflater);
      generator.addCommit();
      while (generator.packedBytes < sizeBytes) {
        generator.changeFiles();
        generator.addCommit();
      }
      generator.trees.forEach(chain -> chain.finish(deflater));
      generator.blobs.forEach(chain -> chain.finish(deflater));
      return new PackedHistory.Content(generator.createManifest(refCount), generator::writePack);
    }
  }

  /** Creates main in an empty repository, with a pack of about {@code sizeBytes}. */
  public static void pushHistory(SmartHttpClient client, String repository, long sizeBytes)
      throws IOException {
    PackedHistory.Content content = generateContent(1, sizeBytes, 1);
    ObjectId tip = ObjectId.fromString(content.manifest().headCommit());
    var command = new SmartHttpClient.RefCommand("refs/heads/main", ObjectId.zeroId(), tip);
    Map<String, String> rejections = client.push(repository, List.of(command), content.pack());
    if (!rejections.isEmpty()) {
      throw new IOException("the push to " + repository + " was refused: " + rejections);
    }
  }

  private PackedHistory.Manifest createManifest(int refCount) {
    Map<String, String> refs = new LinkedHashMap<>();
    refs.put("refs/heads/main", commitIds.getLast().name());
    for (int index = 1; index < refCount; index++) {
      int commitIndex = (int) ((long) index * commitIds.size() / refCount);
      refs.put("refs/tags/build-" + index, commitIds.get(commitIndex).name());
    }
    return new PackedHistory.Manifest(
        refs, commitIds.getLast().name(), root.versions().computeId().name());
  }

  private void writePack(OutputStream output) throws IOException {
    List<VersionChain> chains = new ArrayList<>(trees.reversed());
    chains.addAll(blobs);
    int objectCount =
        commitEntries.size() + chains.stream().mapToInt(VersionChain::getVersionCount).sum();
    try (PackEncoder encoder = new PackEncoder(output, objectCount)) {
      for (PackEncoder.DeflatedEntry commit : commitEntries.reversed()) {
        encoder.addEntry(commit);
      }
      for (VersionChain chain : chains) {
        chain.writeNewestFirst(encoder);
      }
      encoder.finish();
    }
  }

  /** The files precede the directories, which have {@code filesPerDirectory} files each. */
  private Node createTree(int fileCount, int directoryCount, int filesPerDirectory, int idOffset) {
    TreeFormatter formatter = new TreeFormatter();
    List<Node> children = new ArrayList<>();
    int contentBytes = 0;
    for (int index = 0; index < fileCount + directoryCount; index++) {
      FileMode mode = index < fileCount ? FileMode.REGULAR_FILE : FileMode.TREE;
      // Numbers of equal length make the numeric order equal to git's order of names.
      String name = "entry-" + (100_000 + index);
      contentBytes += TreeFormatter.entrySize(mode, name.length());
      int childIdOffset = contentBytes - Constants.OBJECT_ID_LENGTH;
      Node child =
          index < fileCount
              ? createFile(index, childIdOffset)
              : createTree(filesPerDirectory, 0, 0, childIdOffset);
      children.add(child);
      formatter.append(name, mode, child.versions().computeId());
    }
    trees.add(new VersionChain(Constants.OBJ_TREE, formatter.toByteArray()));
    return new Node(trees.getLast(), children, idOffset);
  }

  private Node createFile(int index, int idOffset) {
    int sizeBytes = isSmallFile(index) ? SMALL_FILE_BYTES : LARGE_FILE_BYTES;
    blobs.add(new VersionChain(Constants.OBJ_BLOB, generateText(sizeBytes)));
    packedBytes += (long) (sizeBytes / FileContents.TEXT_COMPRESSION_RATIO);
    return new Node(blobs.getLast(), List.of(), idOffset);
  }

  private static boolean isSmallFile(int index) {
    return index % SMALL_FILE_INTERVAL == SMALL_FILE_INTERVAL - 1;
  }

  private void changeFiles() {
    SortedSet<Integer> indexes = new TreeSet<>();
    int directoryCount = root.children().size() - rootFileCount;
    int changeCount = random.nextDouble() < SECOND_CHANGE_PROBABILITY ? 2 : 1;
    for (int change = 0; change < changeCount; change++) {
      indexes.add(
          random.nextDouble() < ROOT_CHANGE_PROBABILITY
              ? selectSkewedIndex(rootFileCount)
              : rootFileCount + selectSkewedIndex(directoryCount));
    }
    changeChildren(root, indexes);
  }

  private void changeChildren(Node tree, Iterable<Integer> ascendingIndexes) {
    List<VersionChain.Edit> edits = new ArrayList<>();
    for (int index : ascendingIndexes) {
      Node child = tree.children().get(index);
      if (!child.children().isEmpty()) {
        changeChildren(child, List.of(selectSkewedIndex(child.children().size())));
      } else if (isSmallFile(index)) {
        packedBytes += child.versions().replaceContent(generateText(SMALL_FILE_BYTES), deflater);
      } else {
        int offset = random.nextInt(LARGE_FILE_BYTES - EDIT_BYTES);
        VersionChain.Edit edit = new VersionChain.Edit(offset, generateText(EDIT_BYTES));
        packedBytes += child.versions().applyEdits(List.of(edit), deflater);
      }
      byte[] rawId = new byte[Constants.OBJECT_ID_LENGTH];
      child.versions().computeId().copyRawTo(rawId, 0);
      edits.add(new VersionChain.Edit(child.idOffset(), rawId));
    }
    packedBytes += tree.versions().applyEdits(edits, deflater);
  }

  private int selectSkewedIndex(int count) {
    return (int) (count * Math.pow(random.nextDouble(), 2));
  }

  private void addCommit() {
    byte[] content =
        ObjectSink.formatCommit(
            root.versions().computeId(),
            commitIds.isEmpty() ? List.of() : List.of(commitIds.getLast()),
            new String(generateText(MESSAGE_BYTES), UTF_8));
    commitIds.add(ObjectSink.computeId(Constants.OBJ_COMMIT, content));
    commitEntries.add(PackEncoder.DeflatedEntry.deflate(Constants.OBJ_COMMIT, content, deflater));
    packedBytes += commitEntries.getLast().estimatePackedBytes();
  }

  /** A random prefix makes the result unique, so that the pack has no duplicate object. */
  private byte[] generateText(int sizeBytes) {
    byte[] text = new byte[sizeBytes];
    System.arraycopy(TEXT, random.nextInt(TEXT.length - sizeBytes), text, 0, sizeBytes);
    byte[] prefix = HexFormat.of().toHexDigits(random.nextLong()).getBytes(UTF_8);
    System.arraycopy(prefix, 0, text, 0, prefix.length);
    return text;
  }
}
