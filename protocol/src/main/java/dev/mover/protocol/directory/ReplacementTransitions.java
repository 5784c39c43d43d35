package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import java.util.List;

/**
 * Assigns spares to namespaces, and keeps the list of former members. Coordinators may disagree
 * about who decides, so the limits are guards here.
 */
final class ReplacementTransitions {
  private final DirectoryTables tables;

  ReplacementTransitions(DirectoryTables tables) {
    this.tables = tables;
  }

  void beginReplacement(DirectoryCommand command) throws GuardException {
    DirectoryCommand.BeginReplacement begin = command.getBeginReplacement();
    NamespaceRecord namespace =
        new NamespaceTransitions(tables).requireNamespace(begin.getNamespace());
    NamespaceTransitions.requireNormal(namespace);
    String oldNodeId = begin.getReplacement().getOldNodeId();
    String spareId = begin.getReplacement().getSpare().getNodeId();
    require(
        !namespace.hasReplacement(),
        "namespace %s already has a replacement in progress",
        namespace.getName());
    require(Namespaces.hasMember(namespace, oldNodeId), "node %s is not a member", oldNodeId);
    List<NamespaceRecord> namespaces =
        tables.namespaces.listAll("").stream().filter(Namespaces::isInUse).toList();
    require(
        namespaces.stream().noneMatch(other -> Namespaces.usesNode(other, spareId)),
        "spare %s is in use",
        spareId);
    require(
        namespaces.stream().filter(NamespaceRecord::hasReplacement).count() < begin.getMaxCount(),
        "%d replacements are in progress",
        begin.getMaxCount());
    tables.namespaces.put(
        namespace.getName(), namespace.toBuilder().setReplacement(begin.getReplacement()).build());
    // A former member is a spare again only with an empty data directory.
    removeUncheckedNode(spareId);
    tables.appendEvent(command, "node.replace", oldNodeId, "with the spare " + spareId);
  }

  /** A spare that has not become a member may have stored its assignment, and received copies. */
  void endReplacement(DirectoryCommand command) {
    DirectoryCommand.EndReplacement end = command.getEndReplacement();
    NamespaceRecord namespace =
        tables.namespaces.find(end.getNamespace()).orElse(NamespaceRecord.getDefaultInstance());
    NodeAddress spare = namespace.getReplacement().getSpare();
    if (!namespace.hasReplacement() || !spare.getNodeId().equals(end.getSpareId())) {
      return;
    }
    NamespaceRecord.Builder updated = namespace.toBuilder().clearReplacement();
    if (!Namespaces.hasMember(namespace, spare.getNodeId())
        && !namespace.getUncheckedNodesList().contains(spare)) {
      updated.addUncheckedNodes(spare);
    }
    tables.namespaces.put(namespace.getName(), updated.build());
    tables.appendEvent(
        command, "node.replace.end", namespace.getReplacement().getOldNodeId(), end.getOutcome());
  }

  void forgetNode(DirectoryCommand command) throws GuardException {
    String nodeId = command.getForgetNode().getNodeId();
    requireFound(
        findFormerNamespaces(nodeId).stream().findAny(), "an unchecked disk of node", nodeId);
    removeUncheckedNode(nodeId);
    tables.appendEvent(command, "node.forget", nodeId, "");
  }

  private List<NamespaceRecord> findFormerNamespaces(String nodeId) {
    return tables.namespaces.listAll("").stream()
        .filter(
            namespace ->
                namespace.getUncheckedNodesList().stream()
                    .anyMatch(node -> node.getNodeId().equals(nodeId)))
        .toList();
  }

  private void removeUncheckedNode(String nodeId) {
    for (NamespaceRecord namespace : findFormerNamespaces(nodeId)) {
      tables.namespaces.put(
          namespace.getName(),
          namespace.toBuilder()
              .clearUncheckedNodes()
              .addAllUncheckedNodes(
                  namespace.getUncheckedNodesList().stream()
                      .filter(node -> !node.getNodeId().equals(nodeId))
                      .toList())
              .build());
    }
  }
}
