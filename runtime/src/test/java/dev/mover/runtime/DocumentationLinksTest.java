package dev.mover.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that each relative link and anchor resolves inside the distribution archive. */
final class DocumentationLinksTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
  private static final Pattern MARKDOWN_LINK = Pattern.compile("\\]\\((?!https?:)([^)\\s]+)\\)");
  private static final Pattern ALERT_LINK = Pattern.compile("runbook: docs/(\\S+)");

  @Test
  void everyLinkResolvesInTheArchive() throws IOException {
    Path root = Path.of(System.getProperty("mover.projectDirectory"));
    Set<Path> files = listFiles(root, Files.readAllLines(root.resolve("bin/package-files.txt")));

    assertThat(files).contains(root.resolve("README.md"), root.resolve("docs/runbook.md"));
    assertThat(findDeadLinks(root, files)).isEmpty();
  }

  @Test
  void reportsMissingFilesAndAnchorsAndFilesOutsideTheArchive(@TempDir Path root)
      throws IOException {
    Files.writeString(root.resolve("source.md"), "");
    Files.writeString(root.resolve("alerts.yml"), "runbook: docs/page.md#renamed");
    Files.writeString(
        root.resolve("page.md"),
        """
        ## A [node's](page.md) `start-up`
        [a](#a-nodes-start-up) [b](https://example.com) [c](missing.md) [d](source.md) [e](#comment)
        ```sh
        # comment
        ```
        """);

    assertThat(findDeadLinks(root, listFiles(root, List.of("alerts.yml", "page.md"))))
        .containsExactly(
            "alerts.yml: page.md#renamed",
            "page.md: missing.md",
            "page.md: source.md",
            "page.md: #comment");
  }

  private static Set<Path> listFiles(Path root, List<String> entries) throws IOException {
    Set<Path> files = new TreeSet<>();
    for (String entry : entries) {
      try (Stream<Path> paths = Files.walk(root.resolve(entry))) {
        paths.forEach(files::add);
      }
    }
    return files;
  }

  private static List<String> findDeadLinks(Path root, Set<Path> files) throws IOException {
    List<String> deadLinks = new ArrayList<>();
    for (Path file : files) {
      for (String link : readLinks(file)) {
        String[] parts = link.split("#", 2);
        Path target = parts[0].isEmpty() ? file : file.resolveSibling(parts[0]).normalize();
        if (!files.contains(target)
            || (parts.length == 2 && !readAnchors(target).contains(parts[1]))) {
          deadLinks.add(root.relativize(file) + ": " + link);
        }
      }
    }
    return deadLinks;
  }

  private static List<String> readLinks(Path file) throws IOException {
    if (file.endsWith("alerts.yml")) {
      return findMatches(file, ALERT_LINK);
    }
    return file.toString().endsWith(".md") ? findMatches(file, MARKDOWN_LINK) : List.of();
  }

  /** Returns the anchors that GitHub derives from the headings of {@code file}. */
  private static List<String> readAnchors(Path file) throws IOException {
    return findMatches(file, HEADING).stream()
        .map(heading -> MARKDOWN_LINK.matcher(heading).replaceAll("").toLowerCase(Locale.ROOT))
        .map(text -> text.replaceAll("[^\\p{L}\\p{N} _-]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> findMatches(Path file, Pattern pattern) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(file)).replaceAll("");
    return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
  }
}
