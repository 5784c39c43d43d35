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

  /**
   * One round of the transfer while the source accepts writes. Unless {@code gateTimeoutMillis} is
   * 0, the source's leader may pause them in memory at its end, so that Seal succeeds without
   * Pause.
   */
  record TransferRound(String namespace, CopyId copy, long gateTimeoutMillis)
      implements NamespaceStep {}

  /** The last round of the transfer, while the source is paused. */
  record AppendRemainder(String namespace, CopyId copy, long timeoutMillis)
      implements NamespaceStep {}

  /** Checks every stored byte of every replica, or that those of a DELETED copy are unlinked. */
  record Inspect(String namespace, CopyId copy) implements NamespaceStep {}

  record UpdateDirectory(DirectoryCommand command) implements Step {}
}
