package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.CopyFiles.MEMBERS;
import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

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
    UNAVAILABLE
  }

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
    private final RelayRouter relays;
    private final PieceRouter<Integer> origins;
    private final SenderSelector selector = new SenderSelector();
    private final Map<Integer, Load> cache = new HashMap<>();

    /** A member with a full disk or a retained replica relays pieces, but stores none. */
    private boolean isDownloading;

    Receiver(String member) {
      this.member = member;
      relays = new RelayRouter(MEMBERS, member);
      origins = new PieceRouter<>(relays, member, MEMBERS.size());
    }

    void storePiece(int pieceIndex, Consumer<Content> onStored) {
      getPiece(
          pieceIndex,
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

    private void getPiece(int pieceIndex, Consumer<Content> reader) {
      Load load = cache.get(pieceIndex);
      if (load == null) {
        load = new Load(pieceIndex);
        cache.put(pieceIndex, load);
        load.readers.add(reader);
        load.tryNextOrigin();
      } else if (load.result == null) {
        load.readers.add(reader);
      } else {
        reader.accept(load.result);
      }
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
      private @Nullable Receiver awaitedRelay;

      Load(int pieceIndex) {
        this.pieceIndex = pieceIndex;
        search = origins.beginSearch(pieceIndex, pieceIndex, loop.getTimeNanos());
      }

      void tryNextOrigin() {
        switch (search.selectOrigin(loop.getTimeNanos())) {
          case Origin.LocalFiles _ -> acceptContent(readFiles(pieceIndex));
          case Origin.Relay(String peer) -> requestFromRelay(getReceiver(peer));
          case Origin.PeerFiles(String peer) ->
              sendRequest(
                  peer,
                  respond -> respond.accept(getReceiver(peer).readFiles(pieceIndex)),
                  this::acceptContent);
          case Origin.Source _ -> requestFromAnySender(senders);
        }
      }

      private void requestFromRelay(Receiver relay) {
        for (Receiver next = relay; next != null; ) {
          checkInvariant(!next.member.equals(member), "relays wait in a cycle", pieceIndex);
          Load load = next.cache.get(pieceIndex);
          next = load == null ? null : load.awaitedRelay;
        }
        awaitedRelay = relay;
        sendRequest(
            relay.member,
            respond -> relay.getPiece(pieceIndex, respond),
            content -> {
              awaitedRelay = null;
              if (content == Content.UNAVAILABLE) {
                loop.recordEvent(member, "transfer: relay bypassed", relay.member);
                relays.recordFailure(relay.member, loop.getTimeNanos());
              }
              acceptContent(content);
            });
      }

      private void requestFromAnySender(List<String> candidates) {
        isFromSource = true;
        long startNanos = loop.getTimeNanos();
        String sender = selector.beginRequest(candidates, pieceIndex, startNanos);
        requestFromSender(
            sender,
            pieceIndex,
            content -> {
              selector.endRequest(sender, startNanos, loop.getTimeNanos());
              if (content != Content.UNAVAILABLE || candidates.size() == 1) {
                finishLoad(content);
                return;
              }
              loop.recordEvent(member, "transfer: sender bypassed", sender);
              selector.recordFailure(sender, loop.getTimeNanos());
              requestFromAnySender(
                  candidates.stream().filter(other -> !other.equals(sender)).toList());
            });
      }

      private void acceptContent(Content content) {
        if (content == Content.UNAVAILABLE) {
          tryNextOrigin();
        } else {
          finishLoad(content);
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
