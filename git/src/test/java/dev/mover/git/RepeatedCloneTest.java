package dev.mover.git;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Clones that reuse the work of earlier ones, or the stored deltas, have exactly git's objects. */
class RepeatedCloneTest extends RepositoryFixture {
  @Test
  void cachedHistoryNeverAddsOrOmitsAnObject() throws IOException {
    client.runScript("for name in $(seq 1100); do echo $name > $name; done");
    client.commitChange("a/file");
    client.runScript("git branch old");
    client.commitChange("a/file");
    pushAndCompareClone();

    client.runScript("git checkout -qb topic old");
    client.commitChange("b/file");
    client.runScript("git tag -am tag v1; git checkout -q main");
    client.commitChange("a/file");
    pushAndCompareClone();

    repository.store.flush();
    client.runScript("git merge -q -m merge topic");
    pushAndCompareClone();
    compareClone("--single-branch --branch old", "old");
    compareClone("--single-branch --branch topic", "topic v1");

    client.runScript("git reset -q --hard HEAD~2; git branch -qD topic; git tag -d v1");
    pushAndCompareClone();

    client.runScript("git reset -q --hard old");
    client.commitChange("c/file");
    pushAndCompareClone();
    compareClone("", "--all");
  }

  @Test
  void deltasOfAnOmittedBaseGetANewBase() throws IOException {
    int fileBytes = 100_000;
    client.commitRandomFile("file", fileBytes);
    // Git stores the largest version whole, and with a depth of 1 it is the base of all others.
    client.runScript(
        "for count in $(seq 8); do truncate -s -100 file; git commit -qam shorter; done;"
            + " git repack -adfq --depth=1; git push -q origin main");

    for (int flushCount = 0; flushCount < 2; flushCount++) {
      GitClient clone = cloneRepository(repository.url, "--bare --depth 8");
      assertThat(clone.runScript("git fsck; git rev-parse HEAD~7:file"))
          .isEqualTo(client.runScript("git rev-parse HEAD~7:file"));
      assertThat(Long.parseLong(clone.runScript("cat objects/pack/*.pack | wc -c").strip()))
          .isLessThan(2L * fileBytes);
      repository.store.flush();
    }
  }

  private void pushAndCompareClone() throws IOException {
    client.runScript("git push -q --mirror " + repository.url);
    compareClone("", "--all");
  }

  private void compareClone(String options, String revisions) throws IOException {
    GitClient clone = cloneRepository(repository.url, "--bare " + options);
    assertThat(clone.runScript("cat objects/pack/*.idx | git show-index | cut -d' ' -f2 | sort"))
        .isEqualTo(
            client.runScript("git rev-list --objects --no-object-names " + revisions + " | sort"));
  }
}
