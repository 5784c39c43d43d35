package dev.mover.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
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

  private String cursor = "";

  @Override
  protected void execute() throws IOException {
    if (cursorFile.toString().isEmpty()) {
      throw new UsageException("--cursor-file must not be empty");
    }
    Path parent = DurableFiles.getParent(cursorFile.toAbsolutePath());
    if (!Files.isDirectory(parent)) {
      throw new NotDirectoryException(parent.toString());
    }
    cursor = Files.notExists(cursorFile) ? "" : Files.readString(cursorFile).strip();
    ApiClient client = connect();
    if (follow) {
      followChanges(client);
    }
    String pageCursor = cursor;
    ChangePage page;
    do {
      page = ChangePage.read(client, pageCursor, Duration.ZERO);
      deliverPage(page);
      pageCursor = page.getNextPageCursor();
    } while (page.hasMore());
    if (!page.describeUnavailableNamespaces().isEmpty()) {
      throw new IOException(String.join("; ", page.describeUnavailableNamespaces()));
    }
  }

  /** Returns only by throwing. */
  private void followChanges(ApiClient client) throws IOException {
    while (true) {
      ChangePage page;
      try {
        page = ChangePage.read(client, cursor, FOLLOW_WAIT);
      } catch (IOException e) {
        if (!ApiException.isTransient(e)) {
          throw e;
        }
        getOutput().printNotice("warning: " + ErrorMessages.describe(e));
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        continue;
      }
      deliverPage(page);
      page.describeUnavailableNamespaces()
          .forEach(message -> getOutput().printNotice("warning: " + message));
      if (!page.hasMore()) {
        Uninterruptibles.sleepUninterruptibly(PAGE_INTERVAL);
      }
    }
  }

  private void deliverPage(ChangePage page) throws IOException {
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
    if (!page.getCursor().equals(cursor)) {
      cursor = page.getCursor();
      DurableFiles.replace(cursorFile.toAbsolutePath(), (cursor + "\n").getBytes(UTF_8));
    }
  }
}
