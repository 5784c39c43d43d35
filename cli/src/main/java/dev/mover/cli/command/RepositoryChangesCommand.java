package dev.mover.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.ApiException;
import dev.mover.cli.api.ChangePage;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.cli.output.Output;
import dev.mover.runtime.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints the feed of repository changes. It stores a page's cursor only after printing the page.
 */
@Command(
    name = "changes",
    description = "List the repositories that have changed since the previous run.")
final class RepositoryChangesCommand extends BaseCommand {
  private static final Duration FOLLOW_WAIT = Duration.ofSeconds(10);

  /** Lets the changes of a busy cluster share pages. */
  private static final Duration PAGE_INTERVAL = Duration.ofMillis(200);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      required = true,
      description = "Holds the position between runs. If it is absent, the output is RESYNC.")
  private Path cursorFile = Path.of("");

  @Option(names = "--follow", description = "Keep printing changes, also through outages.")
  private boolean follow;

  @Option(
      names = "--reflog",
      description = "Also print each ref update, with its old and new value and its subject.")
  private boolean printsUpdates;

  private String cursor = "";
  private @Nullable ReflogFeed reflogFeed;

  @Override
  protected void execute() throws IOException {
    if (cursorFile.toString().isEmpty()) {
      throw new UsageException("--cursor-file must not be empty");
    }
    Path parent = DurableFiles.getParent(cursorFile.toAbsolutePath());
    if (!Files.isDirectory(parent)) {
      throw new NotDirectoryException(parent.toString());
    }
    loadCursor();
    ApiClient client = connect();
    if (follow) {
      followChanges(client);
    }
    String pageCursor = cursor;
    long startMillis = System.currentTimeMillis();
    ChangePage page;
    do {
      page = readPage(client, pageCursor, Duration.ZERO);
      deliverPage(page, startMillis);
      pageCursor = page.getNextPageCursor();
    } while (page.hasMore());
    if (!page.describeUnavailableNamespaces().isEmpty()) {
      throw new IOException(String.join("; ", page.describeUnavailableNamespaces()));
    }
  }

  /** Returns only by throwing. */
  private void followChanges(ApiClient client) throws IOException {
    while (true) {
      long startMillis = System.currentTimeMillis();
      ChangePage page;
      try {
        page = readPage(client, cursor, FOLLOW_WAIT);
      } catch (IOException e) {
        if (!ApiException.isTransient(e)) {
          throw e;
        }
        getOutput().printNotice("warning: " + ErrorMessages.describe(e));
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        continue;
      }
      deliverPage(page, startMillis);
      page.describeUnavailableNamespaces()
          .forEach(message -> getOutput().printNotice("warning: " + message));
      if (!page.hasMore()) {
        Uninterruptibles.sleepUninterruptibly(PAGE_INTERVAL);
      }
    }
  }

  /** The file's first line is the cursor, and the others are the state of {@link ReflogFeed}. */
  private void loadCursor() throws IOException {
    List<String> lines =
        Files.notExists(cursorFile)
            ? List.of()
            : Files.readString(cursorFile).strip().lines().toList();
    cursor = lines.isEmpty() ? "" : lines.getFirst();
    if (printsUpdates && lines.size() <= 1) {
      reflogFeed =
          new ReflogFeed(lines.isEmpty() ? 0 : Files.getLastModifiedTime(cursorFile).toMillis());
    } else if (printsUpdates) {
      reflogFeed =
          ReflogFeed.parseState(lines.subList(1, lines.size()))
              .orElseThrow(
                  () ->
                      new IOException(
                          cursorFile + " is malformed; delete it to start with RESYNC"));
    }
  }

  /** Prints the page's ref updates, and returns the page. */
  private ChangePage readPage(ApiClient client, String pageCursor, Duration wait)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    ChangePage page = ChangePage.read(client, pageCursor, wait);
    if (reflogFeed != null) {
      reflogFeed.deliverUpdates(client, page, startMillis, this::printUpdates);
    }
    return page;
  }

  private synchronized void printUpdates(JsonNode item, List<JsonNode> entries) throws IOException {
    String id = item.path("id").asText();
    String name = item.path("name").asText();
    if (getOutput().isJson()) {
      getOutput().printJson(ImmutableMap.of("id", id, "name", name, "updates", entries));
      return;
    }
    for (JsonNode entry : entries) {
      getOutput()
          .printText(
              Stream.of("version", "oldId", "newId", "ref", "subject")
                  .map(field -> entry.path(field).asText())
                  .collect(Collectors.joining(" ", "REF " + id + " " + name + " ", "")));
    }
  }

  /** {@code startMillis} precedes the first page of the read. */
  private void deliverPage(ChangePage page, long startMillis) throws IOException {
    Output output = getOutput();
    List<String> lines = new ArrayList<>();
    page.findResyncReason().ifPresent(reason -> lines.add("RESYNC " + reason));
    for (JsonNode item : page.getItems()) {
      lines.add(
          String.join(
              " ",
              item.path("type").asText(),
              item.path("id").asText(),
              item.path("name").asText()));
    }
    if (!lines.isEmpty() || (output.isJson() && !follow)) {
      output.printResult(page.json(), String.join("\n", lines));
    }
    output.checkWritten();
    if (reflogFeed != null && !page.hasMore() && page.describeUnavailableNamespaces().isEmpty()) {
      reflogFeed.recordCompleteRead(startMillis);
    }
    if (!page.getCursor().equals(cursor)) {
      cursor = page.getCursor();
      String state = reflogFeed == null ? "" : reflogFeed.formatState();
      DurableFiles.replace(cursorFile.toAbsolutePath(), (cursor + "\n" + state).getBytes(UTF_8));
    }
  }
}
