package dev.mover.faults.simulator;

import com.google.common.collect.Iterables;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The members that crash, are slow or hold corrupt pieces during one bulk copy. */
final class TransferFaults {
  static final List<String> SENDERS = List.of("sender-a", "sender-b", "sender-c");
  static final int PIECE_COUNT = 4;

  private record SenderPiece(String sender, int pieceIndex) {}

  private final EventLoop loop;
  private final Network network;
  private final Map<String, Long> crashMillisByMember = new HashMap<>();
  private final Map<String, Integer> delayMillisByMember = new HashMap<>();
  private final Set<SenderPiece> corruptPieces = new HashSet<>();

  TransferFaults(EventLoop loop, Network network) {
    this.loop = loop;
    this.network = network;
    for (String member : Iterables.concat(SENDERS, CopyFiles.MEMBERS)) {
      if (network.drawFault(0.05)) {
        crashMillisByMember.put(member, loop.getTimeMillis() + loop.drawInteger(30));
      } else if (network.drawFault(0.05)) {
        delayMillisByMember.put(member, loop.drawElement(List.of(50, 200, 3_000)));
      }
    }
    if (network.drawFault(0.2)) {
      for (String sender : SENDERS) {
        IntStream.range(0, PIECE_COUNT)
            .filter(_ -> loop.drawBoolean(0.3))
            .forEach(index -> corruptPieces.add(new SenderPiece(sender, index)));
      }
    }
  }

  /** Like {@link Network#sendRequest}, with the faults of {@code member}. */
  <R> void sendRequest(
      String member, Consumer<Consumer<R>> handler, Consumer<R> onReply, Runnable onTimeout) {
    network.<R>sendRequest(
        member,
        respond ->
            handler.accept(reply -> runOnMember(member, () -> respond.accept(reply), () -> {})),
        onReply,
        onTimeout);
  }

  /** Runs {@code action} after the member's delay, or {@code onCrash} if it has crashed by then. */
  void runOnMember(String member, Runnable action, Runnable onCrash) {
    long crashMillis = crashMillisByMember.getOrDefault(member, Long.MAX_VALUE);
    int delayMillis = delayMillisByMember.getOrDefault(member, 0);
    loop.scheduleAction(
        delayMillis, loop.getTimeMillis() + delayMillis < crashMillis ? action : onCrash);
  }

  boolean isCorrupt(String sender, int pieceIndex) {
    return corruptPieces.contains(new SenderPiece(sender, pieceIndex));
  }

  boolean hasPieceWithoutIntactSender() {
    return IntStream.range(0, PIECE_COUNT)
        .anyMatch(index -> SENDERS.stream().allMatch(sender -> isCorrupt(sender, index)));
  }
}
