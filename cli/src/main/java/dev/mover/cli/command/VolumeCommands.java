package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.text.Sizes;
import dev.mover.volume.nbd.ImageFormats;
import dev.mover.volume.nbd.RawImages;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "volume",
    addMethodSubcommands = false,
    description = "Create, attach, copy, import and close workspace volumes.")
final class VolumeCommands extends ResourceCommands {
  enum ImageFormat {
    RAW
  }

  private static final class ConcurrentWriteException extends IOException {
    private static final long serialVersionUID = 1;
  }

  VolumeCommands() {
    super("/volumes", "name", "namespace", "epoch", "sizeBytes", "closed", "moveId");
  }

  @Command(name = "create", description = "Create a sparse volume that reads as zeros.")
  void createVolume(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--size",
              required = true,
              paramLabel = "SIZE",
              converter = SizeConverter.class,
              description = "The logical size, such as 8GiB.")
          long sizeBytes,
      @Option(names = "--namespace", paramLabel = "NS", description = NAMESPACE_DESCRIPTION)
          @Nullable String namespace)
      throws IOException {
    JsonNode volume = requestCreation(name, sizeBytes, namespace);
    getOutput()
        .printResult(
            volume,
            "Created volume %s of %s in %s."
                .formatted(name, Sizes.format(sizeBytes), volume.path("namespace").asText()));
  }

  @Command(name = "attach", description = "Print an NBD URI, and fence the previous attachment.")
  void attachVolume(@Parameters(paramLabel = "NAME") String name) throws IOException {
    JsonNode attachment = requestAttachment(name);
    getOutput().printResult(attachment, getNbdUri(attachment).toString());
  }

  @Command(
      name = "close",
      description = "Close a volume. It can be reopened until a sweep purges it.")
  void closeVolume(@Parameters(paramLabel = "NAME") String name) throws IOException {
    applyAction(
        "close",
        name,
        "Closed volume "
            + name
            + ". 'mover volume reopen' undoes this until sweep.deletedRetention has passed.");
  }

  @Command(
      name = "rename",
      description =
          "Change a volume's name. Its id, tokens and attachment stay valid; the old name becomes free.")
  void renameVolume(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "NEW_NAME") String newName)
      throws IOException {
    getOutput()
        .printResult(
            connect().post("/volumes/rename", Map.of("name", name, "newName", newName)),
            "Renamed volume %s to %s.".formatted(name, newName));
  }

  @Command(name = "resize", description = "Grow a volume. Its client sees that when it reconnects.")
  void resizeVolume(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--size",
              required = true,
              paramLabel = "SIZE",
              converter = SizeConverter.class,
              description = "The new logical size, such as 16GiB.")
          long sizeBytes)
      throws IOException {
    getOutput()
        .printResult(
            connect().post("/volumes/resize", Map.of("name", name, "sizeBytes", sizeBytes)),
            "Volume %s has %s. Reconnect its client, and then grow its file system."
                .formatted(name, Sizes.format(sizeBytes)));
  }

  @Command(name = "reopen", description = "Reopen a closed volume.")
  void reopenVolume(@Parameters(paramLabel = "NAME") String name) throws IOException {
    applyAction("reopen", name, "Reopened volume " + name + ".");
  }

  @Command(name = "import", description = "Create a volume from a raw image, skipping holes.")
  void importVolume(
      @Parameters(paramLabel = "FILE") Path image,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "The name of the new volume.")
          String name,
      @Option(names = "--namespace", paramLabel = "NS", description = NAMESPACE_DESCRIPTION)
          @Nullable String namespace,
      @Option(
              names = "--overwrite",
              description =
                  "Replace the data of the existing volume NAME, as after an interrupted import.")
          boolean overwrite,
      @Option(
              names = "--force",
              description =
                  "With --overwrite, also replace an attached volume and fence its client.")
          boolean force,
      @Option(
              names = "--format",
              paramLabel = "FORMAT",
              description = "'raw' imports FILE as it is, even if it looks like another format.")
          @Nullable ImageFormat format)
      throws IOException {
    if (force && !overwrite) {
      throw new UsageException("--force requires --overwrite");
    }
    long sizeBytes = RawImages.getVolumeSizeBytes(image);
    if (format == null) {
      ImageFormats.checkIsRaw(image);
    }
    JsonNode volume = overwrite ? getVolume(name) : requestCreation(name, sizeBytes, namespace);
    if (volume.path("sizeBytes").asLong() != sizeBytes) {
      throw new IOException(
          "image %s needs a volume of %d bytes, but %s has %d"
              .formatted(image, sizeBytes, name, volume.path("sizeBytes").asLong()));
    }
    // A refusal leaves an existing volume as it was, but a new one incomplete.
    URI existingUri = overwrite ? getNbdUri(requestImport(name, force)) : null;
    long dataBytes;
    try (ProgressBar progress = getOutput().startProgress()) {
      dataBytes =
          RawImages.importImage(
              image,
              existingUri != null ? existingUri : getNbdUri(requestImport(name, false)),
              connect().getTrust(),
              bytes -> progress.update(bytes, sizeBytes, Sizes.format(bytes)));
    } catch (IOException e) {
      throw new IOException(
          "volume "
              + name
              + " is incomplete ("
              + ErrorMessages.describe(e)
              + "); repeat the import with --overwrite",
          e);
    }
    printTransfer(volume, dataBytes, "Imported " + image + " as volume " + name);
  }

  @Command(
      name = "export",
      description = "Write one instant of a volume to a new sparse raw image, while it is in use.")
  void exportVolume(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "FILE") Path image,
      @Option(
              names = "--fence",
              description = "Fence the attached client first, so that no snapshot is needed.")
          boolean fence,
      @Option(
              names = "--allow-concurrent-writes",
              description =
                  "Take no snapshot, and keep an image that mixes data of different instants.")
          boolean allowConcurrentWrites)
      throws IOException {
    RawImages.validateExportTarget(image);
    JsonNode volume = getVolume(name);
    long dataBytes;
    try {
      boolean needsCheck = !fence && !allowConcurrentWrites;
      RawImages.ExportCheck check = needsCheck ? startWriteCheck(name) : () -> {};
      dataBytes =
          readImage(fence ? requestAttachment(name) : requestReader(name), volume, image, check);
    } catch (ConcurrentWriteException _) {
      getOutput().printNotice("The volume is being written, so a temporary snapshot is exported.");
      try (TemporarySnapshot snapshot = new TemporarySnapshot(connect(), getOutput(), name)) {
        dataBytes = readImage(requestReader(snapshot.awaitName()), volume, image, () -> {});
      }
    }
    printTransfer(volume, dataBytes, "Exported volume " + name + " to " + image);
  }

  private long readImage(
      JsonNode attachment, JsonNode volume, Path image, RawImages.ExportCheck check)
      throws IOException {
    try (ProgressBar progress = getOutput().startProgress()) {
      return RawImages.exportImage(
          getNbdUri(attachment),
          connect().getTrust(),
          image,
          bytes -> progress.update(bytes, volume.path("sizeBytes").asLong(), Sizes.format(bytes)),
          check);
    }
  }

  /** Returns a check that fails if the volume is written after this call. */
  private RawImages.ExportCheck startWriteCheck(String name) throws IOException {
    VolumeVersion before = VolumeVersion.awaitVersion(() -> getVolume(name));
    return () -> {
      if (!VolumeVersion.awaitVersion(() -> getVolume(name)).hasSameContent(before)) {
        throw new ConcurrentWriteException();
      }
    };
  }

  private JsonNode requestReader(String name) throws IOException {
    return connect().post("/volumes/attach-read-only", Map.of("name", name));
  }

  private void printTransfer(JsonNode volume, long dataBytes, String summary) throws IOException {
    getOutput()
        .printResult(
            volume.<ObjectNode>deepCopy().put("dataBytes", dataBytes),
            summary + " (" + Sizes.format(dataBytes) + " of data).");
  }

  private JsonNode getVolume(String name) throws IOException {
    return connect().get("/volumes/show", Map.of("name", name, "replicas", false));
  }

  private JsonNode requestCreation(String name, long sizeBytes, @Nullable String namespace)
      throws IOException {
    return connect()
        .post(
            "/volumes",
            new RequestFields()
                .add("name", name)
                .add("sizeBytes", sizeBytes)
                .add("namespace", namespace)
                .toMap());
  }

  private JsonNode requestAttachment(String name) throws IOException {
    return connect().post("/volumes/attach", Map.of("name", name));
  }

  private JsonNode requestImport(String name, boolean force) throws IOException {
    return connect().post("/volumes/attach-for-import", Map.of("name", name, "force", force));
  }

  private static URI getNbdUri(JsonNode attachment) {
    return URI.create(attachment.path("nbdUri").asText());
  }
}
