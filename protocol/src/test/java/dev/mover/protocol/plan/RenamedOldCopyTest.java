package dev.mover.protocol.plan;

import static dev.mover.protocol.plan.ScriptedCluster.RESOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import org.junit.jupiter.api.Test;

class RenamedOldCopyTest {
  @Test
  void formerNameStaysReservedWhileAnOldCopyRecordsIt() {
    ScriptedCluster cluster = ScriptedCluster.createWithResource();
    cluster.runMove(cluster.createProcedure(cluster.beginMove("ns-2", false)));
    cluster.updateDirectory(
        command ->
            command
                .getBeginRenameBuilder()
                .setResourceId(RESOURCE_ID)
                .setExpectedName("acme/web")
                .setNewName("acme/app"));
    long nameVersion = cluster.getResource().getNameVersion();
    cluster.updateDirectory(
        command ->
            command
                .getCommitRenameBuilder()
                .setResourceId(RESOURCE_ID)
                .setNameVersion(nameVersion));
    DirectoryCommand.Builder reservation = DirectoryCommand.newBuilder();
    reservation
        .getReserveNameBuilder()
        .setResourceId("b".repeat(32))
        .setName("acme/web")
        .setNamespace("ns-1")
        .setSpec(cluster.getResource().getSpec());

    Reply reply = cluster.executeStep(new Step.UpdateDirectory(reservation.build()));

    assertThat(((Reply.DirectoryReply) reply).result().getRejection()).isNotEmpty();
  }
}
