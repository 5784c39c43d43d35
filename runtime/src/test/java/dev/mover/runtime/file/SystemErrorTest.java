package dev.mover.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SystemErrorTest {
  /** Prints the errors that a write to a full device, and two opens of a directory, report. */
  static final class ErrorPrinter {
    public static void main(String[] arguments) {
      List.of(
              catchIOException(() -> Files.write(Path.of("/dev/full"), new byte[1])),
              catchIOException(() -> Files.write(Path.of("/dev"), new byte[1])),
              catchIOException(() -> new FileOutputStream("/dev").close()))
          .forEach(failure -> System.out.print(listErrors(failure)));
    }
  }

  /** The C library translates its texts only if the language's catalog is installed. */
  @ParameterizedTest
  @ValueSource(strings = {"", "de", "ja"})
  void identifiesAnErrorInAnyLanguage(String language) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--class-path",
                System.getProperty("java.class.path"),
                ErrorPrinter.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put("LC_ALL", "C.UTF-8");
    builder.environment().put("LANGUAGE", language);

    assertThat(builder.start().getInputStream()).hasContent("[ENOSPC][EISDIR][EISDIR]");
  }

  @Test
  void pathThatEqualsAnErrorTextIsNoError(@TempDir Path directory) {
    Path file = directory.resolve(SystemCalls.describeError(28));

    assertThat(listErrors(catchIOException(() -> Files.readString(file)))).isEmpty();
  }

  @Test
  void predictedErrorHasItsNumberWithAnyMessage() {
    assertThat(listErrors(SystemError.ENOSPC.createException("a flush needs 9 bytes")))
        .containsExactly(SystemError.ENOSPC);
  }

  private static List<SystemError> listErrors(IOException failure) {
    return Arrays.stream(SystemError.values())
        .filter(error -> error.isReportedBy(failure))
        .toList();
  }
}
