package dev.mover.bench.resource;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mover.bench.client.GitCommand;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A bare repository on the client's disk, which is only read. */
record ExistingRepository(Path gitDirectory) {
  /** Returns the entries of {@code directory} in the order of their names. */
  static List<ExistingRepository> listRepositories(Path directory) throws IOException {
    List<Path> entries;
    try (Stream<Path> stream = Files.list(directory.toAbsolutePath())) {
      entries = stream.sorted().toList();
    }
    for (Path entry : entries) {
      if (!Files.isDirectory(entry.resolve("objects"))) {
        throw new IOException(entry + " is not a bare repository: it has no objects directory");
      }
    }
    return entries.stream().map(ExistingRepository::new).toList();
  }

  long measureObjectBytes() throws IOException {
    try (Stream<Path> files = Files.walk(gitDirectory.resolve("objects"))) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  /** Writes a bundle of all refs, which is a header and a pack, to {@code scratchDirectory}. */
  PackedHistory.Content createContent(GitCommand git, Path scratchDirectory) throws IOException {
    Path bundle = Files.createTempFile(scratchDirectory, "import", ".bundle");
    String location = "--git-dir=" + gitDirectory;
    git.run(scratchDirectory, location, "bundle", "create", "--quiet", bundle.toString(), "--all");
    Map<String, String> refs = new LinkedHashMap<>();
    long headerBytes;
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(Files.newInputStream(bundle), UTF_8))) {
      List<String> header = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
      headerBytes = header.stream().mapToLong(line -> line.getBytes(UTF_8).length + 1).sum() + 1;
      header.stream()
          .map(line -> line.split(" ", 2))
          .filter(fields -> fields.length == 2 && fields[1].startsWith("refs/"))
          .forEach(fields -> refs.put(fields[1], fields[0]));
    }
    return new PackedHistory.Content(
        new PackedHistory.Manifest(
            refs,
            git.run(scratchDirectory, location, "rev-parse", "--verify", "HEAD^{commit}"),
            git.run(scratchDirectory, location, "rev-parse", "--verify", "HEAD^{tree}")),
        output -> {
          try (InputStream input = new BufferedInputStream(Files.newInputStream(bundle), 1 << 20)) {
            input.skipNBytes(headerBytes);
            input.transferTo(output);
          }
        });
  }
}
