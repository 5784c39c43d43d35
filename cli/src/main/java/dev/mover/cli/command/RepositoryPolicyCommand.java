package dev.mover.cli.command;

import dev.mover.cli.BaseCommand;
import dev.mover.cli.Converters.SizeConverter;
import dev.mover.cli.api.RequestFields;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "policy",
    description = "Show a repository's policy, or change the rules that the options name.",
    footer = "A PATTERN is a full ref name, or a prefix and '*', such as 'refs/pull/*'.")
final class RepositoryPolicyCommand extends BaseCommand {
  private static final String PATH = "/repositories/policy";

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Option(
      names = "--protect",
      paramLabel = "PATTERN",
      description = "Refuse rewinds and deletions of these refs.")
  private @Nullable List<String> protectedPatterns;

  @Option(
      names = "--hide",
      paramLabel = "PATTERN",
      description = "Only an admin token sees or writes these refs.")
  private @Nullable List<String> hiddenPatterns;

  @Option(
      names = "--unprotect",
      paramLabel = "PATTERN",
      description = "Remove a pattern of --protect.")
  private @Nullable List<String> unprotectedPatterns;

  @Option(names = "--unhide", paramLabel = "PATTERN", description = "Remove a pattern of --hide.")
  private @Nullable List<String> unhiddenPatterns;

  @Option(
      names = "--max-blob-size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Refuse a push that adds a larger file; 0 removes the limit.")
  private @Nullable Long maxBlobBytes;

  @Option(names = "--read-only", negatable = true, description = "Refuse every push and set-head.")
  private @Nullable Boolean readOnly;

  @Option(names = "--clear", description = "Remove every rule, before the other options apply.")
  private @Nullable Boolean clear;

  @Override
  protected void execute() throws IOException {
    Map<String, Object> fields =
        new RequestFields()
            .add("name", name)
            .add("clear", clear)
            .add("unprotect", unprotectedPatterns)
            .add("unhide", unhiddenPatterns)
            .add("protect", protectedPatterns)
            .add("hide", hiddenPatterns)
            .add("maxBlobBytes", maxBlobBytes)
            .add("readOnly", readOnly)
            .toMap();
    getOutput()
        .printDetails(
            fields.size() == 1 ? connect().get(PATH, fields) : connect().post(PATH, fields));
  }
}
