package dev.mover.gateway.api.move;

import dev.mover.gateway.api.resource.ResourceView;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.LiveMove;
import dev.mover.protocol.MoveProgress;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.directory.Moves;
import java.util.Map;

/** The JSON form of a move. */
public record MoveView(
    String id,
    String resourceId,
    String name,
    String kind,
    String from,
    String to,
    long epoch,
    MoveRecord.State state,
    boolean hold,
    boolean cancelRequested,
    String detail,
    long transferredBytes,
    long totalBytes,
    long bytesPerSecond,
    long writerLimitBytesPerSecond,
    int pauseCount,
    long createdAtMillis,
    long startedAtMillis,
    long firstPauseAtMillis,
    long activatedAtMillis,
    long switchedAtMillis,
    long finishedAtMillis) {

  /** Combines the directory's record with the newer progress that its coordinator reports. */
  public static MoveView of(MoveRecord move, Map<CopyId, LiveMove> liveMoves) {
    CopyId destination =
        CopyId.newBuilder()
            .setResourceId(move.getResourceId())
            .setEpoch(move.getDestination().getEpoch())
            .build();
    LiveMove live = Moves.isUnfinished(move) ? liveMoves.get(destination) : null;
    MoveProgress progress =
        live == null ? move.getProgress() : mergeProgress(move.getProgress(), live);
    return new MoveView(
        move.getId(),
        move.getResourceId(),
        move.getResourceName(),
        ResourceView.formatKind(move.getSpec().getKind()),
        move.getSource().getNamespace(),
        move.getDestination().getNamespace(),
        destination.getEpoch(),
        live == null ? move.getState() : mergeState(move.getState(), live),
        move.getHold(),
        move.getCancelRequested(),
        move.getFailureReason().isEmpty() ? progress.getDetail() : move.getFailureReason(),
        progress.getTransferredBytes(),
        progress.getTotalBytes(),
        live == null ? 0 : live.getBytesPerSecond(),
        progress.getWriterLimitBytesPerSecond(),
        progress.getPauseCount(),
        move.getCreatedAtMillis(),
        progress.getStartedAtMillis(),
        progress.getFirstPauseAtMillis(),
        progress.getActivatedAtMillis(),
        move.getSwitchedAtMillis(),
        move.getFinishedAtMillis());
  }

  private static MoveRecord.State mergeState(MoveRecord.State recorded, LiveMove live) {
    if (live.getInCutover()) {
      return MoveRecord.State.CUTOVER;
    }
    return recorded == MoveRecord.State.QUEUED ? MoveRecord.State.COPYING : recorded;
  }

  private static MoveProgress mergeProgress(MoveProgress recorded, LiveMove live) {
    // mergeFrom keeps the recorded value of each field that is 0 or empty here.
    MoveProgress reported =
        MoveProgress.newBuilder()
            .setDetail(live.getWaitingFor())
            .setTransferredBytes(live.getTransferredBytes())
            .setTotalBytes(live.getTotalBytes())
            .setPauseCount(live.getPauseCount())
            .setStartedAtMillis(recorded.getStartedAtMillis() == 0 ? live.getStartedAtMillis() : 0)
            .build();
    return recorded.toBuilder()
        .mergeFrom(reported)
        .setWriterLimitBytesPerSecond(live.getWriterLimitBytesPerSecond())
        .build();
  }
}
