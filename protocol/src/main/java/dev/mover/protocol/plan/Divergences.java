package dev.mover.protocol.plan;

import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand.RecordDiverged;
import dev.mover.protocol.ReconcileResponse.KeptReplica;
import java.util.List;

/** Creates the directory commands that mark moves as DIVERGED. */
public final class Divergences {
  private Divergences() {}

  static RecordDiverged createRecordDiverged(CopyRecord copy) {
    return RecordDiverged.newBuilder()
        .setCopy(copy.getId())
        .setReason(SweepPlanner.describeDivergence(copy))
        .build();
  }

  /**
   * Returns a command for each copy of which {@code nodeId} has kept a replica. Its reason names
   * every node that has kept one.
   */
  public static List<RecordDiverged> createCommands(List<KeptReplica> keptReplicas, String nodeId) {
    return keptReplicas.stream()
        .filter(kept -> kept.getReport().getNodeId().equals(nodeId))
        .map(
            kept ->
                createRecordDiverged(
                    CopyRecord.newBuilder()
                        .setId(kept.getCopy())
                        .addAllMismatches(
                            keptReplicas.stream()
                                .filter(other -> other.getCopy().equals(kept.getCopy()))
                                .map(KeptReplica::getReport)
                                .toList())
                        .build()))
        .toList();
  }
}
