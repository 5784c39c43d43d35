package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.git.refs.RefNames;
import dev.mover.git.wire.PacketLines;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/**
 * An export that is a sequence of git bundles: 000001.bundle, 000002.bundle and so on. Each lists
 * every ref of its version, and holds the objects that its predecessor's branches lack. A bundle
 * cannot name HEAD's target, so a ".head" file with the same number does, and a ".time" file has
 * the time of the version. The rename of the bundle commits an update, and no bundle changes
 * afterwards.
 */
record BundleChain(Path directory, TemporaryFiles temporaryFiles) implements ExportTarget {
  private static final String SIGNATURE = "# v2 git bundle";
  private static final String PREREQUISITE_PREFIX = "-";

  /** "PACK", version 2, no objects, and the SHA-1 of those 12 bytes. */
  private static final String EMPTY_PACK_HEX =
      "5041434b0000000200000000029d08823bd8a8eab510ad6ac75c823cfd3ed31e";

  @Override
  public RefSnapshot readSnapshot() throws IOException {
    int number = countBundles();
    if (number == 0) {
      return RefSnapshot.ABSENT;
    }
    try (InputStream input = openBundle(number)) {
      return new RefSnapshot(
          readHeader(input, number), Files.readString(getFile(number, "head"), ISO_8859_1).trim());
    }
  }

  @Override
  public void updateSnapshot(RefSnapshot previous, RefSnapshot next, FetchClient source)
      throws IOException {
    int number = countBundles() + 1;
    long timeMillis = ExportMarker.computeNextTimeMillis(getFile(number - 1, "time"));
    // A prerequisite must be a commit, and only a branch is known to point at one.
    Set<ObjectId> prerequisites =
        new LinkedHashSet<>(Maps.filterKeys(previous.refs(), RefNames::isBranch).values());
    Set<ObjectId> newIds = next.collectNewIds(previous);
    byte[] header = encodeHeader(prerequisites, next);
    Path bundle = temporaryFiles.allocatePath();
    try {
      try (OutputStream output = Files.newOutputStream(bundle);
          InputStream pack =
              newIds.isEmpty()
                  ? new ByteArrayInputStream(HexFormat.of().parseHex(EMPTY_PACK_HEX))
                  : source.fetchPack(newIds, prerequisites)) {
        output.write(header);
        pack.transferTo(output);
      }
      verifyPackChecksum(MoreFiles.asByteSource(bundle).slice(header.length, Long.MAX_VALUE));
      source.checkIdentity();
      ExportMarker.writeTimeMillis(getFile(number, "time"), timeMillis, temporaryFiles);
      temporaryFiles.replaceFile(
          getFile(number, "head"), (next.headTarget() + "\n").getBytes(ISO_8859_1));
      temporaryFiles.commitFile(bundle, getFile(number, "bundle"));
    } finally {
      Files.deleteIfExists(bundle);
    }
  }

  /** Fills the new repository {@code target} with the last version, and returns that version. */
  RefSnapshot unpackInto(BareRepository target) throws IOException {
    int bundleCount = countBundles();
    if (bundleCount == 0) {
      throw new IOException(directory + " contains no bundle");
    }
    RefSnapshot snapshot = readSnapshot();
    target.createLayout();
    for (int number = 1; number <= bundleCount; number++) {
      try (InputStream input = openBundle(number)) {
        readHeader(input, number);
        try {
          target.addPack(input);
        } catch (IOException e) {
          throw new IOException(getFile(number, "bundle") + ": " + ErrorMessages.describe(e), e);
        }
      }
    }
    ExportMarker.writeTimeMillis(
        ExportMarker.getUpdateTimeFile(target.directory()),
        ExportMarker.readTimeMillis(getFile(bundleCount, "time")),
        target.temporaryFiles());
    new LfsExport(target.directory(), target.temporaryFiles()).copyFrom(directory);
    ExportedMetadata.copyFiles(directory, target.directory(), target.temporaryFiles());
    target.writeRefs(RefSnapshot.ABSENT, snapshot);
    return snapshot;
  }

  Path getLastBundle() throws IOException {
    return getFile(countBundles(), "bundle");
  }

  private int countBundles() throws IOException {
    Set<Path> bundles;
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            directory, file -> String.valueOf(file.getFileName()).matches("[0-9]{6,}\\.bundle"))) {
      bundles = ImmutableSet.copyOf(files);
    }
    for (int number = 1; number <= bundles.size(); number++) {
      if (!bundles.contains(getFile(number, "bundle"))) {
        throw new IOException(
            getFile(number, "bundle") + " is missing, and the later bundles depend on it");
      }
    }
    return bundles.size();
  }

  private Path getFile(int number, String extension) {
    return directory.resolve(String.format(Locale.ROOT, "%06d.%s", number, extension));
  }

  private InputStream openBundle(int number) throws IOException {
    return new BufferedInputStream(Files.newInputStream(getFile(number, "bundle")));
  }

  private static byte[] encodeHeader(Set<ObjectId> prerequisites, RefSnapshot snapshot) {
    StringBuilder lines = new StringBuilder(SIGNATURE).append('\n');
    prerequisites.forEach(id -> lines.append(PREREQUISITE_PREFIX).append(id.name()).append(" \n"));
    ObjectId headId = snapshot.refs().get(snapshot.headTarget());
    if (headId != null) {
      lines.append(headId.name()).append(" HEAD\n");
    }
    return Bytes.concat(
        lines.toString().getBytes(ISO_8859_1), snapshot.encodeRefs(), new byte[] {'\n'});
  }

  /** Returns the refs, and leaves {@code input} at the start of the pack. */
  @CanIgnoreReturnValue
  private SortedMap<String, ObjectId> readHeader(InputStream input, int number) throws IOException {
    SortedMap<String, ObjectId> refs = new TreeMap<>();
    for (String line = readLine(input, number); !line.isEmpty(); line = readLine(input, number)) {
      List<String> fields = Splitter.on(' ').splitToList(line);
      if (fields.size() == 2 && ObjectId.isId(fields.getFirst())) {
        refs.put(fields.getLast(), ObjectId.fromString(fields.getFirst()));
      } else if (!line.equals(SIGNATURE) && !line.startsWith(PREREQUISITE_PREFIX)) {
        throw createHeaderError(number);
      }
    }
    refs.remove(Constants.HEAD);
    return refs;
  }

  private String readLine(InputStream input, int number) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0 || line.length() > PacketLines.MAX_PACKET_BYTES) {
        throw createHeaderError(number);
      }
      line.append((char) value);
    }
    return line.toString();
  }

  private IOException createHeaderError(int number) {
    return new IOException("the header of " + getFile(number, "bundle") + " is malformed");
  }

  private static void verifyPackChecksum(ByteSource pack) throws IOException {
    long contentBytes = Math.max(0, pack.size() - Constants.OBJECT_ID_LENGTH);
    MessageDigest digest = Constants.newMessageDigest();
    pack.slice(0, contentBytes)
        .copyTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    if (!Arrays.equals(digest.digest(), pack.slice(contentBytes, Long.MAX_VALUE).read())) {
      throw new IOException("the received pack does not match its checksum");
    }
  }
}
