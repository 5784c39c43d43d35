package dev.mover.cli.importer;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.mover.git.wire.PacketLines;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.BufferedOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.eclipse.jgit.internal.storage.pack.PackWriter;
import org.eclipse.jgit.lib.CoreConfig;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.eclipse.jgit.transport.ReceiveCommand;

/** Pushes from a local repository. Ref names are binary strings. */
final class PushSender {
  static final int BUFFER_BYTES = 256 << 10;

  private final Repository source;
  private final PushTarget target;
  private final LongConsumer progress;
  private final Consumer<String> warnings;

  /** {@code progress} receives the size of each block sent. */
  PushSender(
      Repository source, PushTarget target, LongConsumer progress, Consumer<String> warnings) {
    this.warnings = warnings;
    this.source = source;
    this.target = target;
    this.progress = progress;
  }

  /**
   * Applies {@code commands} atomically, sending the objects that are not reachable from {@code
   * remoteIds}. Compressed objects and deltas are copied from the source's packs.
   */
  void push(List<ReceiveCommand> commands, Set<ObjectId> remoteIds) throws IOException {
    Set<ObjectId> newIds =
        commands.stream()
            .filter(command -> command.getType() != ReceiveCommand.Type.DELETE)
            .map(ReceiveCommand::getNewId)
            .collect(Collectors.toSet());
    try (PackWriter pack = new PackWriter(new PackConfig(), source.newObjectReader());
        ObjectReader walkReader = new CanonicalObjectReader(source.newObjectReader());
        ObjectWalk walk = new ObjectWalk(walkReader)) {
      pack.setIndexDisabled(true);
      pack.setUseBitmaps(true);
      // JGit would concatenate the packs of a multi-pack index, with the objects that they share.
      pack.setUseCachedPacks(!source.getConfig().get(CoreConfig.KEY).useMultiPackIndex());
      pack.setDeltaBaseAsOffset(true);
      // The receiver hashes every object and checks connectivity.
      pack.setReuseValidatingObjects(false);
      // JGit would read these past walkReader, unless they are already parsed.
      for (ObjectId id : Sets.union(newIds, remoteIds)) {
        if (walkReader.has(id)) {
          var _ = walk.parseAny(id);
        }
      }
      pack.preparePack(NullProgressMonitor.INSTANCE, walk, newIds, remoteIds, Set.of());

      RequestBody request =
          output -> {
            OutputStream body =
                new BufferedOutputStream(new ProgressOutputStream(output, progress), BUFFER_BYTES);
            writeCommands(commands, body);
            if (!newIds.isEmpty()) {
              pack.writePack(NullProgressMonitor.INSTANCE, NullProgressMonitor.INSTANCE, body);
            }
            body.flush();
          };
      try (InputStream response = target.sendPush(request)) {
        // An import that only sets HEAD has no report.
        if (!commands.isEmpty()) {
          verifyReport(RemoteRepository.readSection(response), commands.size());
        }
      }
    }
  }

  private static void writeCommands(List<ReceiveCommand> commands, OutputStream body)
      throws IOException {
    PushRequest.writeAtomicCommands(
        Iterables.transform(
            commands,
            command ->
                new PushRequest.Command(
                    command.getOldId(), command.getNewId(), command.getRefName())),
        body);
  }

  private void verifyReport(List<String> report, int commandCount) throws IOException {
    if (!report.contains("unpack ok")
        || report.stream().filter(line -> line.startsWith("ok ")).count() != commandCount) {
      // In an atomic push, most refs fail only because another one did.
      throw new IOException(
          "the push was refused: "
              + report.stream()
                  .filter(line -> !line.equals("unpack ok") && !line.startsWith("ok "))
                  .min(Comparator.comparing((String line) -> line.contains("atomic")))
                  .map(PacketLines::decodeText)
                  .orElse("the status report is incomplete"));
    }
    report.stream()
        .filter(line -> line.startsWith(PushReport.WARNING_PREFIX))
        .forEach(
            line ->
                warnings.accept(
                    PacketLines.decodeText(line.substring(PushReport.WARNING_PREFIX.length()))));
  }

  private static final class ProgressOutputStream extends FilterOutputStream {
    private final LongConsumer progress;

    ProgressOutputStream(OutputStream output, LongConsumer progress) {
      super(output);
      this.progress = progress;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      progress.accept(length);
    }
  }
}
