package dev.mover.cli.exporter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;

/** Converts exported bundles to the bare repositories that an import reads. It needs no cluster. */
public record BundleUnpacker(ExportDirectory output, ExportTasks tasks) {
  /** Returns the bundle exports at or below {@code source} by path. There must be at least one. */
  public static SortedMap<Path, RepositoryIdentity> findBundles(
      Path source, Consumer<IOException> failures) throws IOException {
    SortedMap<Path, RepositoryIdentity> exports =
        ExportFinder.findExports(source.toRealPath(), ExportFormat.BUNDLE, failures);
    if (exports.isEmpty()) {
      throw new IOException(source + " contains no output of 'repo export --format bundle'");
    }
    return exports;
  }

  public List<ExportResult> unpackAll(SortedMap<Path, RepositoryIdentity> exports)
      throws IOException {
    return tasks.runAll(
        List.copyOf(exports.entrySet()),
        export -> unpackBundles(export.getKey(), export.getValue()));
  }

  private ExportResult unpackBundles(Path bundleDirectory, RepositoryIdentity repository) {
    Path path = output.getPath(repository);
    BundleChain bundles = new BundleChain(bundleDirectory, output.getTemporaryFiles());
    try {
      if (output.findPathOwner(repository).isEmpty()) {
        return output.createExport(
            repository,
            directory -> {
              RefSnapshot snapshot =
                  bundles.unpackInto(new BareRepository(directory, output.getTemporaryFiles()));
              return ExportResult.create(repository, path, ExportResult.Status.EXPORTED)
                  .withCounts(snapshot.refs().size(), 0);
            });
      }
      RefSnapshot snapshot = bundles.readSnapshot();
      if (!snapshot.equals(output.openTarget(path).readSnapshot())) {
        throw new IOException(path + " exists with other refs; choose an empty directory for --to");
      }
      return ExportResult.create(repository, path, ExportResult.Status.UNCHANGED)
          .withCounts(snapshot.refs().size(), 0);
    } catch (IOException | RuntimeException e) {
      return ExportResult.createFailure(repository, path, e);
    }
  }
}
