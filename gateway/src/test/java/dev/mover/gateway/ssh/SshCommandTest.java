package dev.mover.gateway.ssh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.ssh.SshCommand.Program;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SshCommandTest {
  @Test
  void everySpellingOfAPathNamesTheRepository() throws HttpError {
    for (String path : List.of("/acme/web.git", "acme/web.git", "acme/web", "/acme/web.git/")) {
      for (String quote : List.of("'", "\"", "")) {
        String argument = " " + quote + path + quote;
        assertThat(SshCommand.parse("git-upload-pack" + argument))
            .isEqualTo(new SshCommand(Program.UPLOAD_PACK, "acme/web", Scope.READ));
        assertThat(SshCommand.parse("git receive-pack" + argument))
            .isEqualTo(new SshCommand(Program.RECEIVE_PACK, "acme/web", Scope.WRITE));
        assertThat(SshCommand.parse("git-lfs-authenticate" + argument + " upload"))
            .isEqualTo(new SshCommand(Program.LFS_AUTHENTICATE, "acme/web", Scope.WRITE));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "git-upload-pack",
        "git-upload-pack 'web",
        "git-upload-pack 'web'; true",
        "git-upload-pack 'a\nb'",
        "git-upload-pack 'web' upload",
        "git-lfs-authenticate web",
        "git-lfs-transfer web upload"
      })
  void otherCommandsAreRefused(String text) {
    assertThatThrownBy(() -> SshCommand.parse(text)).hasMessageContaining("the only commands");
  }
}
