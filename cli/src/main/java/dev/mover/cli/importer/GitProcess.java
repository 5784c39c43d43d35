package dev.mover.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableList;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs the installed git in a source's git directory. */
final class GitProcess {
  /** {@code output} includes the standard error. */
  record Result(int exitStatus, String output) {}

  private GitProcess() {}

  static Result runGit(Path gitDirectory, String... arguments) throws IOException {
    return runGitWithInput(gitDirectory, Map.of(), "", arguments);
  }

  static Result runGitWithInput(
      Path gitDirectory, Map<String, String> environment, String input, String... arguments)
      throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(ImmutableList.<String>builder().add("git").add(arguments).build())
            .directory(gitDirectory.toFile())
            .redirectErrorStream(true);
    builder.environment().keySet().removeAll(List.of("GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE"));
    builder.environment().putAll(environment);
    Process process = builder.start();
    try (var writer = process.outputWriter(UTF_8)) {
      writer.write(input);
    }
    try (InputStream output = process.getInputStream()) {
      String text = new String(output.readAllBytes(), UTF_8).strip();
      return new Result(process.onExit().join().exitValue(), text);
    }
  }
}
