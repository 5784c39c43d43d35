package dev.mover.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.git.wire.GitRequests;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.ProgressListener;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that the git client does not send, or whose exact answer only other clients need. */
final class ProtocolDetailsTest extends RepositoryFixture {
  private String tip;

  @BeforeEach
  void pushHistory() throws IOException {
    for (int index = 0; index < 3; index++) {
      client.commitChange("file");
    }
    client.runScript("git tag -am tag v1 main~1; git push -q origin main v1 main:spare");
    tip = client.runScript("git rev-parse main");
  }

  @Test
  void shallowLinesEqualThoseOfGit() throws IOException {
    String request = "0032want %1$s\n0035shallow %1$s\n000ddeepen 2\n0000".formatted(tip);
    Files.writeString(temporaryDirectory.resolve("request"), request);

    assertThat(sendUploadPack(request))
        .contains("unshallow")
        .isEqualTo(client.tryScript("git upload-pack --stateless-rpc . <../request").output());
  }

  @Test
  void haveOfAnAnnotatedTagExcludesItsHistory() throws IOException {
    String tag = client.runScript("git rev-parse v1");

    assertThat(sendUploadPack("0032want %s\n00000032have %s\n0009done\n".formatted(tip, tag)))
        .startsWith("0031ACK " + tag + "\nPACK\0\0\0\2\0\0\0\3");
  }

  @Test
  void deletionWithoutAnOldValueIsUnconditional() throws IOException {
    PushBuilder push = new PushBuilder().addCommand("refs/heads/spare", ZERO_ID, ZERO_ID);

    assertThat(repository.commitPush(push.build())).isEmpty();

    assertThat(client.listRefs("origin")).doesNotContain("spare");
    repository.verifyFiles();
  }

  @Test
  void headMustPointAtAnExistingRefUnlessForced() throws IOException {
    assertThatThrownBy(() -> prepareSetHead("mian"))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("'refs/heads/mian': the ref does not exist");
    client.runScript("git push -q origin main:refs/meta/config");
    prepareSetHead("refs/meta/config");
    repository.setHead("refs/meta/config");

    assertThat(client.listRefs("origin")).startsWith("ref: refs/meta/config\tHEAD");
    repository.store.flush();
    repository.store.verify(true);
  }

  private void prepareSetHead(String branch) throws IOException {
    repository
        .store
        .prepareWrite(
            TestRepository.openBody(GitRequests.encodeSetHead(TestRepository.USER, branch, false)),
            repository,
            ProgressListener.NONE)
        .close();
  }

  private String sendUploadPack(String request) throws IOException {
    return new String(
        repository.readResponse(
            GitRequests.encodeUploadPack(0, output -> output.write(request.getBytes(ISO_8859_1)))),
        ISO_8859_1);
  }
}
