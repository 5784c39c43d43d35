package dev.mover.cli.exporter;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.mover.cli.api.ReflogClient;
import dev.mover.runtime.RandomIds;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.runtime.file.JsonFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The policy and the reflog of an export. The reflog's file has one entry of the API on each line,
 * oldest first. An update appends to it, and then replaces this record's file.
 *
 * @param hash the cluster's hash of both and of the LFS objects, or empty if they changed while
 *     they were read
 * @param policy a response of {@code /repositories/policy}
 * @param reflogBytes the committed length of the reflog's file
 * @param lastEntry the last committed line, or a JSON null
 */
public record ExportedMetadata(String hash, JsonNode policy, long reflogBytes, JsonNode lastEntry) {
  private static final String FILE_NAME = "mover-export.metadata.json";
  private static final String REFLOG_FILE_NAME = "mover-export.reflog";
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final int MAX_BATCH_CHARACTERS = 512 << 10;
  private static final ExportedMetadata NONE =
      new ExportedMetadata(
          ObjectId.zeroId().name(), NullNode.getInstance(), 0, NullNode.getInstance());

  public ExportedMetadata {
    Objects.requireNonNull(hash, "hash is required");
    Objects.requireNonNull(policy, "policy is required");
    Objects.requireNonNull(lastEntry, "lastEntry is required");
  }

  public static Optional<ExportedMetadata> readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try {
      return DurableFiles.exists(file)
          ? Optional.of(JsonFiles.read(file, ExportedMetadata.class))
          : Optional.empty();
    } catch (IOException e) {
      throw new IOException(
          "cannot read the policy, which may hide refs; export again, or delete its file to restore only the refs: "
              + e.getMessage(),
          e);
    }
  }

  public long countEntries() {
    return lastEntry.isObject() ? ReflogClient.getPosition(lastEntry) + 1 : 0;
  }

  /** Delivers the entries from {@code startPosition} on, in batches that fit a request. */
  public void readEntries(Path directory, long startPosition, ReflogClient.BatchConsumer consumer)
      throws IOException {
    if (startPosition >= countEntries()) {
      return;
    }
    Path file = directory.resolve(REFLOG_FILE_NAME);
    try (BufferedReader lines = Files.newBufferedReader(file)) {
      List<JsonNode> batch = new ArrayList<>();
      int characterCount = 0;
      for (long position = 0; position < countEntries(); position++) {
        String line = lines.readLine();
        if (line == null) {
          throw new IOException(
              file + " is truncated; delete " + FILE_NAME + " to restore only the refs");
        }
        if (position >= startPosition) {
          batch.add(MAPPER.readTree(line));
          characterCount += line.length();
        }
        if (characterCount >= MAX_BATCH_CHARACTERS || position == countEntries() - 1) {
          consumer.acceptBatch(batch);
          batch = new ArrayList<>();
          characterCount = 0;
        }
      }
    }
  }

  /**
   * Also adds the new LFS objects. Returns whether the files changed. Sends no request if the last
   * listing had the stored hash.
   */
  static boolean updateFiles(Path directory, FetchClient source, TemporaryFiles temporaryFiles)
      throws IOException {
    String hash = source.getListedMetadataHash();
    ExportedMetadata previous = readForUpdate(directory);
    if (hash == null || hash.equals(previous.hash)) {
      return false;
    }
    source.downloadLfsObjects(new LfsExport(directory, temporaryFiles));
    ReflogClient reflog = source.openReflog();
    Path reflogFile = directory.resolve(REFLOG_FILE_NAME);
    ExportedMetadata base = previous;
    if (!previous.isPrefixOf(reflog, reflogFile)) {
      // If a recovery has lost entries, this may be their only record.
      if (DurableFiles.exists(reflogFile)) {
        temporaryFiles.commitFile(
            Files.copy(reflogFile, temporaryFiles.allocatePath()),
            directory.resolve(REFLOG_FILE_NAME + "-" + RandomIds.generateId()));
      }
      base = new ExportedMetadata("", source.readPolicy(), 0, NullNode.getInstance());
      base.writeTo(directory, temporaryFiles);
    }
    Optional<JsonNode> newest = reflog.findLastEntry(Long.MAX_VALUE);
    long endPosition = newest.map(entry -> ReflogClient.getPosition(entry) + 1).orElse(0L);
    long sizeBytes = base.appendEntries(reflogFile, reflog, endPosition);
    JsonNode policy = source.readPolicy();
    new ExportedMetadata(
            hash.equals(source.readMetadataHash()) ? hash : "",
            policy,
            sizeBytes,
            newest.orElse(NullNode.getInstance()))
        .writeTo(directory, temporaryFiles);
    return true;
  }

  static void copyFiles(Path source, Path target, TemporaryFiles temporaryFiles)
      throws IOException {
    // The reflog is read last, so it has every entry that the record counts.
    for (String name : List.of(FILE_NAME, REFLOG_FILE_NAME)) {
      if (DurableFiles.exists(source.resolve(name))) {
        temporaryFiles.commitFile(
            Files.copy(source.resolve(name), temporaryFiles.allocatePath()), target.resolve(name));
      }
    }
  }

  /** A damaged file is written again. */
  private static ExportedMetadata readForUpdate(Path directory) {
    try {
      return readFrom(directory).orElse(NONE);
    } catch (IOException e) {
      return new ExportedMetadata("", NONE.policy, 0, NONE.lastEntry);
    }
  }

  private boolean isPrefixOf(ReflogClient reflog, Path reflogFile) throws IOException {
    return countEntries() == 0
        ? reflogFile.toFile().length() == 0
        : (reflogFile.toFile().length() >= reflogBytes
            && reflog.findLastEntry(countEntries()).equals(Optional.of(lastEntry)));
  }

  /** Returns the file's new length, once it is durable. */
  private long appendEntries(Path file, ReflogClient reflog, long endPosition) throws IOException {
    if (endPosition < countEntries()) {
      throw new IOException("the reflog lost entries during the export; repeat the command");
    }
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      OutputStream output =
          Channels.newOutputStream(channel.truncate(reflogBytes).position(reflogBytes));
      reflog.readRange(
          countEntries(),
          endPosition,
          entries ->
              output.write(
                  entries.stream()
                      .map(entry -> entry + "\n")
                      .collect(Collectors.joining())
                      .getBytes(UTF_8)));
      DurableFiles.syncFile(channel, file);
      return channel.size();
    }
  }

  private void writeTo(Path directory, TemporaryFiles temporaryFiles) throws IOException {
    temporaryFiles.replaceFile(directory.resolve(FILE_NAME), MAPPER.writeValueAsBytes(this));
  }
}
