package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.DurationConverter;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "audit",
    description =
        "List leftover copies and unexplained directories with why each is kept, groups that lack members, and what breaks a placement rule.")
final class AuditCommand extends BaseCommand {
  @Override
  protected void execute() throws IOException {
    SweepCommands.printSweep(getOutput(), connect().get("/audit"));
  }

  @Command(name = "log", description = "List deletions and operator actions, newest first.")
  void listEvents(
      @Option(
              names = "--since",
              paramLabel = "DURATION",
              converter = DurationConverter.class,
              description = "Only events of at most this age.")
          @Nullable Duration maxAge,
      @Option(
              names = "--action",
              paramLabel = "PREFIX",
              defaultValue = "",
              description = "Only actions with this prefix, such as copy.delete or drain.")
          String actionPrefix,
      @Option(
              names = "--subject",
              paramLabel = "NAME",
              description = "Only events about this resource, namespace, node or token id.")
          @Nullable String subject)
      throws IOException {
    long startMillis = maxAge == null ? 0 : System.currentTimeMillis() - maxAge.toMillis();
    Predicate<JsonNode> isRecent = event -> event.path("occurredAtMillis").asLong() >= startMillis;
    Predicate<JsonNode> isSelected =
        event ->
            event.path("action").asText().startsWith(actionPrefix)
                && (subject == null || event.path("subject").asText().equalsIgnoreCase(subject));
    getOutput()
        .printList(
            consumer ->
                connect()
                    .forEachItemWhile(
                        "/events",
                        Map.of(),
                        isRecent,
                        event -> {
                          if (isSelected.test(event)) {
                            consumer.accept(event);
                          }
                        }),
            "occurredAtMillis",
            "actor",
            "action",
            "subject",
            "detail");
  }
}
