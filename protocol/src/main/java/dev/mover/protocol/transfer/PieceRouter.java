package dev.mover.protocol.transfer;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Decides where one receiver loads each piece of a transfer from, so that the source sends it once.
 * Thread-safe.
 *
 * <p>The order is: the local files, the relay that the {@link RelayRouter} names, the files of a
 * peer that may have got the piece earlier, the source. Nothing waits for another receiver's
 * progress.
 *
 * @param <P> identifies a piece
 */
public final class PieceRouter<P> {
  /** A receiver that lags by more pieces than this fetches them from the source again. */
  private static final int MAX_REMEMBERED_PIECE_COUNT = 16_384;

  public sealed interface Origin {
    record LocalFiles() implements Origin {}

    /**
     * A receiver that loads the piece if necessary. Unless {@code allowsForwarding}, it asks no
     * further relay, and refuses if it is already waiting for one.
     */
    record Relay(String receiver, boolean allowsForwarding) implements Origin {}

    /** A receiver that answers only from its files. */
    record PeerFiles(String receiver) implements Origin {}

    /** The last origin. A {@link SenderSelector} orders its members. */
    record Source() implements Origin {}
  }

  private enum Progress {
    LOADED,
    STORED
  }

  private final RelayRouter relays;
  private final String self;
  private final SequencedMap<P, Progress> history = new LinkedHashMap<>();
  private boolean isResumed;

  public PieceRouter(RelayRouter relays, String self) {
    this.relays = relays;
    this.self = self;
  }

  /** Returns the receivers for which a piece is worth keeping in memory once it is loaded. */
  public synchronized List<String> listReaders(P piece, int pieceHash, long nowNanos) {
    if (history.containsKey(piece)) {
      return List.of();
    }
    List<String> readers = new ArrayList<>(relays.listDependents(pieceHash, nowNanos));
    readers.add(self);
    return readers;
  }

  /** Starts to load a piece that is not in memory. */
  public synchronized Search beginSearch(
      P piece, int pieceHash, boolean allowsRelays, long nowNanos) {
    Progress progress = history.get(piece);
    if (progress == null) {
      recordProgress(piece, Progress.LOADED);
    }
    return new Search(
        pieceHash, progress == Progress.STORED, allowsRelays, progress != null || isResumed);
  }

  /** Records that the peers may hold any piece from an interrupted transfer. */
  public synchronized void markResumed() {
    isResumed = true;
  }

  public synchronized boolean isResumed() {
    return isResumed;
  }

  public synchronized void markStored(P piece) {
    recordProgress(piece, Progress.STORED);
  }

  public synchronized boolean isStored(P piece) {
    return history.get(piece) == Progress.STORED;
  }

  private void recordProgress(P piece, Progress progress) {
    history.putLast(piece, progress);
    if (history.size() > MAX_REMEMBERED_PIECE_COUNT) {
      history.pollFirstEntry();
    }
  }

  /** The origins of one piece that have not been tried. Not thread-safe. */
  public final class Search {
    private final int pieceHash;
    private final boolean mayBeStoredByPeers;
    private final Set<String> triedPeers = new HashSet<>();
    private boolean hasUntriedFiles;
    private final Set<String> triedRelays = new HashSet<>();
    private boolean allowsRelays;

    private Search(
        int pieceHash, boolean isStored, boolean allowsRelays, boolean mayBeStoredByPeers) {
      this.pieceHash = pieceHash;
      this.allowsRelays = allowsRelays;
      hasUntriedFiles = isStored;
      this.mayBeStoredByPeers = mayBeStoredByPeers;
    }

    /**
     * Call this again if the origin has no answer, after reporting a failure to the router. No
     * relay follows the files of a peer or the source.
     */
    public Origin selectOrigin(long nowNanos) {
      if (hasUntriedFiles) {
        hasUntriedFiles = false;
        return new Origin.LocalFiles();
      }
      Optional<String> relay = relays.findRelay(pieceHash, nowNanos);
      allowsRelays = allowsRelays && relay.isPresent() && triedRelays.add(relay.get());
      if (allowsRelays) {
        return new Origin.Relay(relay.get(), relays.allowsForwarding(relay.get(), pieceHash));
      }
      for (String peer :
          mayBeStoredByPeers
              ? relays.listPeers(nowNanos)
              : relays.listPeersOfEarlierRoutes(nowNanos)) {
        if (triedPeers.add(peer)) {
          return new Origin.PeerFiles(peer);
        }
      }
      return new Origin.Source();
    }
  }
}
