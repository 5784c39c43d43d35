package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.CopyFiles.MEMBERS;
import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import dev.mover.protocol.RelayVerdict;
import dev.mover.protocol.transfer.LateRelay;
import dev.mover.protocol.transfer.PieceRouter;
import dev.mover.protocol.transfer.PieceRouter.Origin;
import dev.mover.protocol.transfer.RelayRouter;
import dev.mover.protocol.transfer.SenderSelector;
import dev.mover.protocol.transfer.TransferFailure.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves the pieces of one attempt along the routes that the production routers select. It checks
 * that receivers never wait for each other in a cycle, and that without faults the source sends
 * each piece once.
 */
final class SimulatedPieceTransfer {
  private enum Content {
    INTACT,
    CORRUPT,
    UNAVAILABLE,
    /** The relay refuses, or the requester has abandoned the request. Neither is a failure. */
    DECLINED
  }

  private static final long POLL_INTERVAL_MILLIS = 50;

  private final EventLoop loop;
  private final Network network;
  private final TransferFaults faults;
  private final List<String> senders;
  private final List<Receiver> receivers = MEMBERS.stream().map(Receiver::new).toList();
  private final Set<Integer> sentPieces = new HashSet<>();
  private boolean hasMetFault;

  SimulatedPieceTransfer(
      EventLoop loop, Network network, TransferFaults faults, List<String> senders) {
    this.loop = loop;
    this.network = network;
    this.faults = faults;
    this.senders = senders;
  }

  void downloadPieces(String member, Runnable onSuccess, Consumer<Kind> onFailure) {
    getReceiver(member).isDownloading = true;
    List<Content> results = new ArrayList<>();
    Runnable reportResults =
        () -> {
          if (results.contains(Content.CORRUPT)) {
            onFailure.accept(Kind.CORRUPT_SOURCE);
          } else if (results.contains(Content.UNAVAILABLE)) {
            onFailure.accept(Kind.TRANSIENT);
          } else {
            onSuccess.run();
          }
        };
    for (int index = 0; index < TransferFaults.PIECE_COUNT; index++) {
      getReceiver(member)
          .storePiece(
              index,
              content -> {
                results.add(content);
                if (results.size() == TransferFaults.PIECE_COUNT) {
                  faults.runOnMember(member, reportResults, () -> onFailure.accept(Kind.TRANSIENT));
                }
              });
    }
  }

  LateRelay getLateRelay(String member) {
    return getReceiver(member).lateRelay;
  }

  private Receiver getReceiver(String member) {
    return receivers.get(MEMBERS.indexOf(member));
  }

  private void sendRequest(
      String member, Consumer<Consumer<Content>> handler, Consumer<Content> onContent) {
    faults.sendRequest(
        member,
        handler,
        onContent,
        () -> {
          hasMetFault = true;
          onContent.accept(Content.UNAVAILABLE);
        });
  }

  /** Returns the consumer of a reply, which comes too late once {@code isLate} has been true. */
  private Consumer<Content> abandonIfLate(LongPredicate isLate, Consumer<Content> onContent) {
    PendingRequest request = new PendingRequest(isLate, onContent);
    loop.scheduleAction(POLL_INTERVAL_MILLIS, request::pollReply);
    return request::finishRequest;
  }

  private final class PendingRequest {
    private final long startNanos = loop.getTimeNanos();
    private final LongPredicate isLate;
    private final Consumer<Content> onContent;
    private boolean isFinished;

    PendingRequest(LongPredicate isLate, Consumer<Content> onContent) {
      this.isLate = isLate;
      this.onContent = onContent;
    }

    void pollReply() {
      if (isFinished) {
        return;
      }
      if (isLate.test(loop.getTimeNanos() - startNanos)) {
        hasMetFault = true;
        finishRequest(Content.DECLINED);
      } else {
        loop.scheduleAction(POLL_INTERVAL_MILLIS, this::pollReply);
      }
    }

    void finishRequest(Content content) {
      if (!isFinished) {
        isFinished = true;
        onContent.accept(content);
      }
    }
  }

  private void requestFromSender(String sender, int pieceIndex, Consumer<Content> onContent) {
    checkInvariant(
        sentPieces.add(pieceIndex) || hasMetFault, "the source sent a piece twice", pieceIndex);
    boolean isCorrupt = faults.isCorrupt(sender, pieceIndex);
    hasMetFault |= isCorrupt;
    sendRequest(
        sender, respond -> respond.accept(isCorrupt ? Content.CORRUPT : Content.INTACT), onContent);
  }

  /** Yields CORRUPT only if every sender from {@code senderIndex} on has answered so. */
  private void retryWithEachSender(int pieceIndex, int senderIndex, Consumer<Content> onContent) {
    requestFromSender(
        senders.get(senderIndex),
        pieceIndex,
        content -> {
          if (content == Content.INTACT || senderIndex == senders.size() - 1) {
            onContent.accept(content);
          } else {
            retryWithEachSender(
                pieceIndex,
                senderIndex + 1,
                next -> onContent.accept(next == Content.CORRUPT ? content : next));
          }
        });
  }

  private final class Receiver {
    private final String member;
    private final LateRelay lateRelay = new LateRelay();
    private final RelayRouter relays;
    private final PieceRouter<Integer> origins;
    private final SenderSelector selector = new SenderSelector();
    private final Map<Integer, Load> cache = new HashMap<>();

    /** A member with a full disk or a retained replica relays pieces, but stores none. */
    private boolean isDownloading;

    Receiver(String member) {
      this.member = member;
      relays = new RelayRouter(MEMBERS, member, lateRelay);
      origins = new PieceRouter<>(relays, member);
    }

    void storePiece(int pieceIndex, Consumer<Content> onStored) {
      var _ =
          getPiece(
              pieceIndex,
              /* allowsRelays= */ true,
              content -> {
                if (content == Content.CORRUPT) {
                  loop.recordEvent(member, "transfer: corrupt piece", pieceIndex);
                  retryWithEachSender(pieceIndex, 0, onStored);
                  return;
                }
                if (content == Content.INTACT) {
                  origins.markStored(pieceIndex);
                }
                onStored.accept(content);
              });
    }

    /** Returns the load that {@code reader} has joined, or null if it was refused. */
    private @Nullable Load getPiece(
        int pieceIndex, boolean allowsRelays, Consumer<Content> reader) {
      Load load = cache.get(pieceIndex);
      if (load == null) {
        load = new Load(pieceIndex, allowsRelays);
        cache.put(pieceIndex, load);
        load.readers.add(reader);
        load.tryNextOrigin();
      } else if (load.result != null) {
        reader.accept(load.result);
      } else if (allowsRelays || !load.mayAwaitRelay) {
        load.readers.add(reader);
      } else {
        reader.accept(Content.DECLINED);
        return null;
      }
      return load;
    }

    private Content readFiles(int pieceIndex) {
      return origins.isStored(pieceIndex) ? Content.INTACT : Content.UNAVAILABLE;
    }

    /** One cache entry. Its readers share one search. */
    private final class Load {
      private final int pieceIndex;
      private final PieceRouter<Integer>.Search search;
      private final List<Consumer<Content>> readers = new ArrayList<>();
      private boolean isFromSource;
      private @Nullable Content result;
      private boolean mayAwaitRelay;
      private int relayRequestCount;
      private @Nullable Load awaitedLoad;

      Load(int pieceIndex, boolean allowsRelays) {
        mayAwaitRelay = allowsRelays;
        this.pieceIndex = pieceIndex;
        search = origins.beginSearch(pieceIndex, pieceIndex, allowsRelays, loop.getTimeNanos());
      }

      void tryNextOrigin() {
        Origin origin = search.selectOrigin(loop.getTimeNanos());
        mayAwaitRelay &= origin instanceof Origin.LocalFiles || origin instanceof Origin.Relay;
        switch (origin) {
          case Origin.LocalFiles _ -> acceptContent(readFiles(pieceIndex));
          case Origin.Relay(String peer, boolean allowsForwarding) ->
              requestFromRelay(getReceiver(peer), allowsForwarding);
          case Origin.PeerFiles(String peer) ->
              sendRequest(
                  peer,
                  respond -> respond.accept(getReceiver(peer).readFiles(pieceIndex)),
                  this::acceptContent);
          case Origin.Source _ ->
              requestFromAnySender(
                  selector.beginSearch(senders, /* isStriped= */ true, pieceIndex));
        }
      }

      private void requestFromRelay(Receiver relay, boolean allowsForwarding) {
        int requestIndex = relayRequestCount;
        RelayVerdict verdict = lateRelay.getVerdict(loop.getTimeNanos());
        Consumer<Content> onContent =
            abandonIfLate(
                waitedNanos -> isRelayLate(relay, waitedNanos),
                content -> {
                  relayRequestCount++;
                  awaitedLoad = null;
                  if (content == Content.UNAVAILABLE) {
                    loop.recordEvent(member, "transfer: relay bypassed", relay.member);
                    relays.recordFailure(relay.member, loop.getTimeNanos());
                  }
                  acceptContent(content);
                });
        sendRequest(
            relay.member,
            respond -> {
              relay.lateRelay.mergeVerdict(verdict, loop.getTimeNanos());
              Load joined = relay.getPiece(pieceIndex, allowsForwarding, respond);
              if (requestIndex == relayRequestCount) {
                awaitLoad(joined);
              }
            },
            content -> {
              if (isAnswer(content)) {
                long nowNanos = loop.getTimeNanos();
                lateRelay.mergeVerdict(relay.lateRelay.getVerdict(nowNanos), nowNanos);
              }
              onContent.accept(content);
            });
      }

      private boolean isRelayLate(Receiver relay, long waitedNanos) {
        long nowNanos = loop.getTimeNanos();
        long sourceNanos = selector.getSlowestResponseNanos(senders, nowNanos);
        boolean isLate = relays.abandonIfLate(relay.member, waitedNanos, sourceNanos, nowNanos);
        if (isLate) {
          loop.recordEvent(member, "transfer: late relay abandoned", relay.member);
        }
        return isLate;
      }

      private void awaitLoad(@Nullable Load joined) {
        for (Load next = joined; next != null; next = next.awaitedLoad) {
          checkInvariant(!next.equals(this), "relays wait in a cycle", pieceIndex);
        }
        awaitedLoad = joined;
      }

      private void requestFromAnySender(SenderSelector.Search candidates) {
        isFromSource = true;
        String sender = candidates.beginRequest(loop.getTimeNanos());
        requestFromSender(
            sender,
            pieceIndex,
            abandonIfLate(
                waitedNanos -> candidates.isLate(waitedNanos, loop.getTimeNanos()),
                content -> {
                  if (content == Content.DECLINED) {
                    loop.recordEvent(member, "transfer: late sender abandoned", sender);
                    candidates.postponeSender(loop.getTimeNanos());
                  } else if (content == Content.UNAVAILABLE) {
                    loop.recordEvent(member, "transfer: sender bypassed", sender);
                    candidates.removeSender();
                    selector.recordFailure(sender, loop.getTimeNanos());
                  } else {
                    candidates.recordFullPiece(loop.getTimeNanos());
                  }
                  candidates.endRequest(loop.getTimeNanos());
                  if (isAnswer(content) || !candidates.hasCandidates()) {
                    finishLoad(content);
                  } else {
                    requestFromAnySender(candidates);
                  }
                }));
      }

      private static boolean isAnswer(Content content) {
        return content == Content.INTACT || content == Content.CORRUPT;
      }

      private void acceptContent(Content content) {
        if (isAnswer(content)) {
          finishLoad(content);
        } else {
          tryNextOrigin();
        }
      }

      private void finishLoad(Content content) {
        result = content;
        if (content == Content.UNAVAILABLE || network.drawFault(0.3)) {
          cache.remove(pieceIndex);
          if (!isDownloading && isFromSource) {
            sentPieces.remove(pieceIndex);
          }
        }
        readers.forEach(reader -> reader.accept(content));
      }
    }
  }
}
