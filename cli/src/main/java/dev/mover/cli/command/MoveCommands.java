package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.CommandSupport;
import dev.mover.cli.UsageException;
import dev.mover.cli.api.ApiClient;
import dev.mover.cli.api.RequestFields;
import dev.mover.cli.output.ProgressBar;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "move",
    addMethodSubcommands = false,
    description = "Move one repository or volume to another namespace.")
final class MoveCommands extends CommandSupport {
  private static final int CANCEL_WAIT_MILLIS = 15_000;
  private static final String WAIT_DESCRIPTION =
      "Return at HELD, SWITCHED or later, or ABORTED (exit status 1).";

  /** The move states of the HTTP API. */
  enum State {
    QUEUED,
    COPYING,
    HELD,
    CUTOVER,
    SWITCHED,
    COMPLETED,
    ABORTED,
    DIVERGED
  }

  @Command(name = "start", description = "Start a move. Clients keep reading and writing.")
  void startMove(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--to",
              required = true,
              paramLabel = "NS",
              description = "The destination namespace.")
          String destination,
      @Option(
              names = "--hold",
              description = "Keep transferring changes without cutover until 'move release'.")
          boolean hold,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printMove(
        connect().post("/moves", Map.of("name", name, "to", destination, "hold", hold)), wait);
  }

  @Command(name = "release", description = "Let a held move cut over.")
  void releaseMove(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printMove(connect().post(getPath(id) + "/release"), wait);
  }

  @Command(name = "cancel", description = "Abort a move that has not reached its commit point.")
  void cancelMove(@Parameters(paramLabel = "ID") String id) throws IOException {
    JsonNode move =
        connect().post(getPath(id) + "/cancel", Map.of("waitMillis", CANCEL_WAIT_MILLIS));
    printMove(move, false);
    switch (getState(move)) {
      case ABORTED -> {}
      case QUEUED, COPYING, HELD, CUTOVER ->
          getOutput().printNotice("The cancellation is recorded and has not taken effect yet.");
      case SWITCHED, COMPLETED, DIVERGED ->
          throw new IOException(
              "move "
                  + id
                  + " has passed its commit point; 'mover move revert' moves the resource back");
    }
  }

  @Command(
      name = "revert",
      description = "Move the resource back to its source, with all later writes.")
  void revertMove(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--wait", description = WAIT_DESCRIPTION) boolean wait)
      throws IOException {
    printMove(connect().post(getPath(id) + "/revert"), wait);
  }

  @Command(
      name = "diff",
      description =
          "Show the refs or byte ranges that differ in each replica of a DIVERGED move's old copy.")
  void showDiff(@Parameters(paramLabel = "ID") String id) throws IOException {
    JsonNode diff = connect().get(getPath(id) + "/diff");
    getOutput().printDetails(diff);
    if (!getOutput().isJson()) {
      getOutput()
          .printLine(
              "\nNext: mover move resolve %s --save|--discard --fingerprint %s"
                  .formatted(id, diff.path("fingerprint").asText()));
    }
  }

  @Command(
      name = "resolve",
      description = "Save or discard a DIVERGED move's differences, and delete the old copy.")
  void resolveMove(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--save",
              description = "Keep the differences under refs/diverged/, or as a new volume.")
          boolean save,
      @Option(names = "--discard", description = "Delete the differences permanently.")
          boolean discard,
      @Option(
              names = "--fingerprint",
              required = true,
              paramLabel = "HEX",
              description =
                  "The confirmation, from 'move diff'. Nothing is deleted if a file has changed since.")
          String fingerprint)
      throws IOException {
    if (save == discard) {
      throw new UsageException("pass exactly one of --save and --discard");
    }
    getOutput()
        .printDetails(
            connect()
                .post(
                    getPath(id) + "/resolve",
                    Map.of("action", save ? "save" : "discard", "fingerprint", fingerprint)));
  }

  @Command(name = "show", description = "Show a move's state, progress and timeline.")
  void showMove(@Parameters(paramLabel = "ID") String id) throws IOException {
    getOutput().printDetails(connect().get(getPath(id)));
  }

  @Command(name = "list", description = "List moves.")
  void listMoves(
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description = "One of ${COMPLETION-CANDIDATES}.")
          @Nullable State state,
      @Option(
              names = "--namespace",
              paramLabel = "NS",
              description = "Only moves out of this namespace.")
          @Nullable String namespace,
      @Option(names = "--name", paramLabel = "NAME", description = "Only moves of this resource.")
          @Nullable String name)
      throws IOException {
    Map<String, Object> query =
        new RequestFields()
            .add("state", state)
            .add("namespace", namespace)
            .add("name", name)
            .toMap();
    getOutput()
        .printList(
            consumer -> connect().forEachItem("/moves", query, consumer),
            "id",
            "name",
            "from",
            "to",
            "state",
            "transferredBytes",
            "createdAtMillis",
            "detail");
  }

  private void printMove(JsonNode initialStatus, boolean wait) throws IOException {
    String id = initialStatus.path("id").asText();
    JsonNode move = wait ? awaitMove(id) : initialStatus;
    getOutput()
        .printResult(
            move,
            "Move %s of %s from %s to %s is %s."
                .formatted(
                    id,
                    move.path("name").asText(),
                    move.path("from").asText(),
                    move.path("to").asText(),
                    getState(move)));
    if (wait && getState(move) == State.ABORTED) {
      throw new IOException("move " + id + " was aborted: " + move.path("detail").asText());
    }
  }

  private JsonNode awaitMove(String id) throws IOException {
    try (ProgressBar progress = getOutput().startProgress()) {
      return StatusPoller.pollUntil(
          connect(),
          getPath(id),
          MoveCommands::isWaitComplete,
          move -> {
            long transferredBytes = move.path("transferredBytes").asLong();
            progress.update(
                transferredBytes,
                move.path("totalBytes").asLong(),
                getState(move)
                    + " "
                    + Sizes.format(transferredBytes)
                    + " "
                    + move.path("detail").asText(""));
          });
    }
  }

  private static boolean isWaitComplete(JsonNode move) {
    return switch (getState(move)) {
      case QUEUED, COPYING, CUTOVER -> false;
      case HELD -> move.path("hold").asBoolean();
      case SWITCHED, COMPLETED, ABORTED, DIVERGED -> true;
    };
  }

  private static State getState(JsonNode move) {
    return State.valueOf(move.path("state").asText());
  }

  private static String getPath(String id) {
    return ApiClient.formatItemPath("/moves", id);
  }
}
