package dev.mover.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters;
import dev.mover.runtime.text.Sizes;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rebalance",
    description =
        "Move part of a namespace to less full or less busy ones. The 'drain' commands control it.")
final class RebalanceCommand extends BaseCommand {
  enum Criterion {
    SPACE,
    LOAD
  }

  @Parameters(
      paramLabel = "NS",
      arity = "0..1",
      description = "Default: the fullest or busiest namespace.")
  private @Nullable String namespace;

  @Option(
      names = "--by",
      paramLabel = "space|load",
      description = "What to even out: disk utilization (default), or requests per second.")
  private Criterion criterion = Criterion.SPACE;

  @Option(
      names = "--to",
      split = ",",
      paramLabel = "NS",
      description = "Destinations (default: the least full or least busy namespaces).")
  private @Nullable List<String> destinations;

  @Option(
      names = "--size",
      paramLabel = "SIZE",
      converter = Converters.SizeConverter.class,
      description = "The most to move (default: what equalizes disk utilization).")
  private @Nullable Long sizeBytes;

  @Mixin private DrainCommands.Limits limits = new DrainCommands.Limits();

  @Option(names = "--dry-run", description = "Print the plan and change nothing.")
  private boolean dryRun;

  @Option(names = "--wait", description = "Return when the selected resources have moved.")
  private boolean wait;

  @Override
  protected void execute() throws IOException {
    JsonNode result =
        connect()
            .post(
                "/rebalances",
                limits
                    .toRequestFields()
                    .add("namespace", namespace)
                    .add("by", criterion == Criterion.SPACE ? null : "load")
                    .add("to", destinations)
                    .add("sizeBytes", sizeBytes)
                    .add("dryRun", dryRun)
                    .toMap());
    if (result.hasNonNull("drain")) {
      DrainCommands.printStatus(connect(), getOutput(), result.get("drain"), wait);
      return;
    }
    ObjectNode plan = result.withObjectProperty("plan").set("resources", result.get("resources"));
    getOutput().printDetails(plan);
    if (!plan.path("fits").asBoolean()) {
      throw new IOException(
          "the rebalance of "
              + plan.path("namespace").asText()
              + " does not fit: "
              + plan.path("detail").asText());
    }
    long targetBytes = result.path("targetBytes").asLong();
    if (plan.path("resourceCount").asLong() == 0 && criterion == Criterion.LOAD) {
      getOutput()
          .printNotice("Nothing to move: no move would lower the highest request rate by 20%.");
    } else if (plan.path("resourceCount").asLong() == 0) {
      getOutput()
          .printNotice(
              targetBytes == 0
                  ? "Nothing to move: disk utilization is balanced within 1%. Pass --size to move data anyway."
                  : "Nothing to move: no resource with content fits in "
                      + Sizes.format(targetBytes)
                      + ".");
    }
  }
}
