package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceRecord.State;

/** Decides whether a namespace accepts new copies. */
final class NamespaceTransitions {
  private final DirectoryTables tables;

  NamespaceTransitions(DirectoryTables tables) {
    this.tables = tables;
  }

  void setState(DirectoryCommand command) throws GuardException {
    String name = command.getSetNamespaceState().getNamespace();
    State state = command.getSetNamespaceState().getState();
    NamespaceRecord namespace = requireFound(tables.namespaces.find(name), "namespace", name);
    require(
        state != State.STATE_UNSPECIFIED && state != State.UNRECOGNIZED,
        "state %s is invalid",
        state);
    if (state != State.CLOSED || namespace.getState() == State.REMOVED) {
      requireNormal(namespace);
    }
    boolean draining =
        tables
            .drains
            .find(name)
            .filter(drain -> Drains.isUnfinished(drain) && !drain.getPartial())
            .isPresent();
    require(
        state != State.OPEN || !draining,
        "namespace %s is being drained; cancel the drain first",
        name);
    if (state == State.REMOVED) {
      requireEmpty(namespace);
    }
    if (namespace.getState() != state) {
      tables.namespaces.put(name, namespace.toBuilder().setState(state).build());
      tables.appendEvent(command, "namespace.set-state", name, state.name());
    }
  }

  NamespaceRecord requireNamespace(String name) throws GuardException {
    return requireFound(
        tables.namespaces.find(name).filter(namespace -> namespace.getState() != State.REMOVED),
        "namespace",
        name);
  }

  static void requireEmpty(NamespaceRecord namespace) throws GuardException {
    require(namespace.getCopyCount() == 0, "%s", Namespaces.describeCopies(namespace));
  }

  static void requireNormal(NamespaceRecord namespace) throws GuardException {
    require(
        namespace.getCondition() == NamespaceRecord.Condition.NORMAL,
        "%s",
        Namespaces.describeCondition(namespace));
  }

  NamespaceRecord requireOpen(String name) throws GuardException {
    NamespaceRecord namespace = requireNamespace(name);
    requireNormal(namespace);
    require(
        namespace.getState() == State.OPEN,
        "namespace %s is closed to placement; `namespace open` reopens it",
        name);
    return namespace;
  }
}
