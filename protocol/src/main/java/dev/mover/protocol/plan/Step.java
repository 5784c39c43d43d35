package dev.mover.protocol.plan;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceCommand;

/** One request of a coordinator. Each is safe under any delay, duplication and reordering. */
public sealed interface Step {
  /** A request to the leader of one namespace. */
  sealed interface NamespaceStep extends Step {
    String namespace();
  }

  record Execute(String namespace, NamespaceCommand command) implements NamespaceStep {}

  record ReadCopy(String namespace, CopyId copy) implements NamespaceStep {}

  /** One round of the transfer while the source accepts writes. */
  record TransferRound(String namespace, CopyId copy) implements NamespaceStep {}

  /** The last round of the transfer, while the source is paused. */
  record AppendRemainder(String namespace, CopyId copy, long timeoutMillis)
      implements NamespaceStep {}

  /** Checks every stored byte of every replica, or that those of a DELETED copy are unlinked. */
  record Inspect(String namespace, CopyId copy) implements NamespaceStep {}

  record UpdateDirectory(DirectoryCommand command) implements Step {}

  /** Returns a name such as {@code Seal}, as failpoints and messages show it. */
  default String getName() {
    return switch (this) {
      case Execute execute -> formatOperation(execute.command().getOperationCase());
      case UpdateDirectory update -> formatOperation(update.command().getOperationCase());
      case ReadCopy _, TransferRound _, AppendRemainder _, Inspect _ -> getClass().getSimpleName();
    };
  }

  private static String formatOperation(Enum<?> operation) {
    StringBuilder name = new StringBuilder();
    char previous = '_';
    for (char current : operation.name().toCharArray()) {
      if (current != '_') {
        name.append(previous == '_' ? current : Character.toLowerCase(current));
      }
      previous = current;
    }
    return name.toString();
  }
}
