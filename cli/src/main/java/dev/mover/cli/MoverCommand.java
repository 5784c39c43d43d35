package dev.mover.cli;

import com.google.common.collect.ObjectArrays;
import com.google.common.util.concurrent.Futures;
import dev.mover.cli.output.ErrorMessages;
import dev.mover.runtime.BuildVersion;
import java.io.PrintWriter;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

/** The root command: registers the subcommands and maps failures to exit statuses. */
@Command(
    name = "mover",
    synopsisSubcommandLabel = "COMMAND",
    description = "Moves live git repositories and workspace volumes between storage namespaces.")
public final class MoverCommand {
  @Mixin private final GlobalOptions globalOptions = new GlobalOptions();

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  private MoverCommand() {}

  /** Runs one command line and returns its exit status: 0, 1 (failed) or 2 (usage error). */
  public static int execute(
      PrintWriter standardOutput, PrintWriter standardError, String... arguments) {
    StartupPreloader preloader = new StartupPreloader(List.of(arguments));
    // The service loader opens every jar, which overlaps with picocli's start.
    FutureTask<Map<String, Class<?>>> commands =
        new FutureTask<>(() -> selectCommands(List.of(arguments)));
    Thread.ofPlatform().name("command-loader").start(commands);
    CommandLine commandLine = new CommandLine(new MoverCommand());
    commandLine.getCommandSpec().version("mover " + BuildVersion.getRelease());
    Objects.requireNonNull(Futures.getUnchecked(commands))
        .forEach((name, type) -> registerCommand(commandLine, name, type, List.of(arguments)));
    preloader.awaitCompletion();
    try {
      return commandLine
          .setOut(standardOutput)
          .setErr(standardError)
          .setExpandAtFiles(false)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setUsageHelpWidth(100)
          .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
          .setExecutionExceptionHandler(
              (exception, command, _) -> reportFailure(exception, command))
          .execute(rewriteHelpCommand(arguments));
    } finally {
      standardOutput.flush();
      standardError.flush();
    }
  }

  GlobalOptions getGlobalOptions() {
    return globalOptions;
  }

  /** Rewrites "help drain start" as "drain start --help". */
  private static String[] rewriteHelpCommand(String[] arguments) {
    return arguments.length > 0 && arguments[0].equals("help")
        ? ObjectArrays.concat(Arrays.copyOfRange(arguments, 1, arguments.length), "--help")
        : arguments;
  }

  /** Building a command's model delays start-up, so only the named ones are registered. */
  private static Map<String, Class<?>> selectCommands(List<String> arguments) {
    Map<String, Class<?>> commands = new TreeMap<>();
    ServiceLoader.load(CommandProvider.class)
        .forEach(provider -> commands.putAll(provider.getCommands()));
    if (!arguments.contains("completion") && !Collections.disjoint(commands.keySet(), arguments)) {
      commands.keySet().retainAll(arguments);
    }
    return commands;
  }

  /**
   * A class that sets {@code addMethodSubcommands = false} gets only the subcommand with which
   * {@code arguments} begin, or else all of them.
   */
  private static void registerCommand(
      CommandLine root, String name, Class<?> type, List<String> arguments) {
    CommandLine group = new CommandLine(type);
    root.addSubcommand(name, group);
    if (group.getCommandSpec().isAddMethodSubcommands()) {
      return;
    }
    List<Method> methods = CommandLine.getCommandMethods(type, null);
    List<Method> namedMethods =
        methods.stream()
            .filter(
                method ->
                    Collections.indexOfSubList(arguments, List.of(name, getCommandName(method)))
                        == 0)
            .toList();
    (namedMethods.isEmpty() ? methods : namedMethods).forEach(group::addSubcommand);
  }

  private static String getCommandName(Method method) {
    return Objects.requireNonNull(method.getAnnotation(Command.class)).name();
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    String message = String.valueOf(exception.getMessage());
    if (!command.getSubcommands().isEmpty()) {
      message += "; the commands are " + String.join(", ", command.getSubcommands().keySet());
    }
    command
        .getErr()
        .println(
            "mover: "
                + message
                + " (see '"
                + command.getCommandSpec().qualifiedName()
                + " --help')");
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception, CommandLine command) {
    if (exception instanceof UsageException) {
      return reportUsageError(new ParameterException(command, exception.getMessage()));
    }
    command.getErr().println("mover: " + ErrorMessages.describe(exception));
    if (System.getenv("MOVER_DEBUG") != null) {
      exception.printStackTrace(command.getErr());
    }
    return ExitCode.SOFTWARE;
  }
}
