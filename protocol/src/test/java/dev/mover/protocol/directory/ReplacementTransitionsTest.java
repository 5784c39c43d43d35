package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.NodeAddress;
import org.junit.jupiter.api.Test;

final class ReplacementTransitionsTest {
  private final DirectoryScript directory = new DirectoryScript();

  @Test
  void oneReplacementForEachGroupAndSpareWithinTheLimit() {
    directory.assertAccepted(beginReplacement("ns-1", "spare-1"));
    directory.assertRejected(beginReplacement("ns-1", "spare-2"), "already has a replacement");
    directory.assertRejected(beginReplacement("ns-2", "spare-1"), "spare-1 is in use");
    directory.assertAccepted(beginReplacement("ns-2", "spare-2"));
    directory.assertRejected(beginReplacement("ns-3", "spare-3"), "2 replacements are in progress");

    DirectoryCommand.Builder end = DirectoryCommand.newBuilder();
    end.getEndReplacementBuilder().setNamespace("ns-1").setSpareId("spare-2");
    directory.assertAcceptedWithoutEffect(end);
    end.getEndReplacementBuilder().setSpareId("spare-1");
    directory.assertAccepted(end);
    assertThat(directory.getNamespace("ns-1").getUncheckedNodes(0).getNodeId())
        .isEqualTo("spare-1");
    directory.assertAccepted(beginReplacement("ns-3", "spare-1"));
    assertThat(directory.getNamespace("ns-1").getUncheckedNodesList()).isEmpty();
  }

  @Test
  void formerMemberIsUncheckedUntilItIsForgotten() {
    DirectoryCommand.Builder registration = DirectoryScript.registerNamespace("ns-1", "node-2", 2);
    registration.getRegisterNamespaceBuilder().setRecordsFormerMembers(true);
    directory.assertAccepted(registration);
    assertThat(directory.state.describeConfiguration().getNamespaces(0).getUncheckedNodesList())
        .extracting(NodeAddress::getNodeId)
        .containsExactly("node-1");

    DirectoryCommand.Builder forget = DirectoryCommand.newBuilder();
    forget.getForgetNodeBuilder().setNodeId("node-1");
    directory.assertAccepted(forget);
    directory.assertRejected(forget, "does not exist");
  }

  private static DirectoryCommand.Builder beginReplacement(String namespace, String spareId) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command
        .getBeginReplacementBuilder()
        .setNamespace(namespace)
        .setMaxCount(2)
        .getReplacementBuilder()
        .setOldNodeId("node-1")
        .getSpareBuilder()
        .setNodeId(spareId);
    return command;
  }
}
