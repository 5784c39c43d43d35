package dev.mover.protocol.plan;

import dev.mover.protocol.CommandResult;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.InspectResponse;
import dev.mover.protocol.TransferRoundResponse;

/** The outcome of a {@link Step}. The records in it may be stale when it arrives. */
public sealed interface Reply {
  /** The reply to Execute and ReadCopy. */
  record CopyReply(CommandResult result) implements Reply {}

  record TransferReply(TransferRoundResponse response) implements Reply {}

  record InspectReply(InspectResponse response) implements Reply {}

  record DirectoryReply(DirectoryResult result) implements Reply {}

  /** The step may have taken effect, or may take effect later. */
  record Failure(String message) implements Reply {}
}
