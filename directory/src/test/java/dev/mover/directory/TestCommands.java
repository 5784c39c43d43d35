package dev.mover.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.BeginMove;
import dev.mover.protocol.DirectoryCommand.CommitCreate;
import dev.mover.protocol.DirectoryCommand.CommitMove;
import dev.mover.protocol.DirectoryCommand.RecordDeleted;
import dev.mover.protocol.DirectoryCommand.RecordRetired;
import dev.mover.protocol.DirectoryCommand.RegisterNamespace;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.TokenRevocation;
import dev.mover.runtime.RandomIds;
import java.io.IOException;
import java.util.List;

/** The command sequences of whole operations. */
final class TestCommands {
  private TestCommands() {}

  static DirectoryCommand registerNamespace(String name) {
    return DirectoryCommand.newBuilder()
        .setRegisterNamespace(
            RegisterNamespace.newBuilder()
                .setNamespace(name)
                .addMembers(NodeAddress.newBuilder().setNodeId(name + "-1")))
        .build();
  }

  static List<DirectoryCommand> createResource(String id, String name, String namespace) {
    return List.of(
        DirectoryCommand.newBuilder()
            .setReserveName(
                ReserveName.newBuilder()
                    .setResourceId(id)
                    .setName(name)
                    .setNamespace(namespace)
                    .setSpec(ResourceSpec.newBuilder().setKind(ResourceKind.REPOSITORY)))
            .build(),
        DirectoryCommand.newBuilder()
            .setCommitCreate(CommitCreate.newBuilder().setResourceId(id))
            .build());
  }

  static List<DirectoryCommand> moveResource(String id, long sourceEpoch, String destination) {
    String moveId = RandomIds.generateId();
    return List.of(
        DirectoryCommand.newBuilder()
            .setBeginMove(
                BeginMove.newBuilder()
                    .setMoveId(moveId)
                    .setResourceId(id)
                    .setDestination(destination))
            .build(),
        DirectoryCommand.newBuilder()
            .setCommitMove(CommitMove.newBuilder().setMoveId(moveId))
            .build(),
        DirectoryCommand.newBuilder()
            .setRecordRetired(RecordRetired.newBuilder().setMoveId(moveId))
            .build(),
        recordDeleted(id, sourceEpoch, false));
  }

  static DirectoryCommand recordDeleted(String id, long epoch, boolean purged) {
    return DirectoryCommand.newBuilder()
        .setRecordDeleted(
            RecordDeleted.newBuilder()
                .setCopy(CopyId.newBuilder().setResourceId(id).setEpoch(epoch))
                .setPurged(purged))
        .build();
  }

  static DirectoryCommand revokeToken(String tokenId) {
    return DirectoryCommand.newBuilder()
        .setRevokeToken(TokenRevocation.newBuilder().setTokenId(tokenId))
        .build();
  }

  static void assertAccepted(DirectoryClient client, List<DirectoryCommand> commands)
      throws IOException {
    assertThat(client.executeAll(commands))
        .extracting(DirectoryResult::getRejection)
        .containsOnly("");
  }
}
