package dev.mover.storage.lifecycle;

import com.google.common.base.Ticker;
import dev.mover.protocol.IncarnationVerdict;
import dev.mover.protocol.StorageReport;
import dev.mover.protocol.directory.Namespaces;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.file.DurableFiles;
import dev.mover.storage.peer.PeerMethods;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a group from answering for a namespace that belongs to another incarnation. Thread-safe.
 *
 * <p>A group with an empty log may be an erased one, so it serves only once the directory has
 * confirmed it. An established group may have been fenced while it was down. After a start, a
 * member therefore serves clients only once the directory has confirmed it, or a member that the
 * directory had confirmed. The other calls come from a rebuild too, so they wait only briefly for a
 * verdict.
 */
public final class IncarnationCheck {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationCheck.class);
  private static final String FENCED_FILE_NAME = "fenced";
  private static final long VERDICT_TIMEOUT_NANOS = Duration.ofSeconds(3).toNanos();

  private static final Set<RpcMethod<?, ?>> CLIENT_METHODS =
      Set.of(StorageMethods.WRITE, StorageMethods.READ);

  /** The calls that change the namespace's records, or whose answers others take as evidence. */
  private static final Set<RpcMethod<?, ?>> GUARDED_METHODS =
      Set.of(
          StorageMethods.EXECUTE,
          StorageMethods.GET_COPIES,
          StorageMethods.LIST_COPIES,
          StorageMethods.LIST_CHANGED_COPIES,
          StorageMethods.TRANSFER_ROUND,
          StorageMethods.INSPECT,
          StorageMethods.RECONCILE,
          StorageMethods.READ_BACKUP,
          PeerMethods.GET_CHANGES);

  private final String namespace;
  private final Path fencedFile;
  private final BooleanSupplier isEstablished;
  private final Ticker ticker;
  private final long startNanos;
  private volatile IncarnationVerdict verdict;

  public IncarnationCheck(
      String namespace, Path dataDirectory, BooleanSupplier isEstablished, Ticker ticker)
      throws IOException {
    this.namespace = namespace;
    this.fencedFile = dataDirectory.resolve(FENCED_FILE_NAME);
    this.isEstablished = isEstablished;
    this.ticker = ticker;
    startNanos = ticker.read();
    verdict =
        DurableFiles.exists(fencedFile) ? IncarnationVerdict.FENCED : IncarnationVerdict.UNDECIDED;
  }

  public IncarnationVerdict getVerdict() {
    return verdict;
  }

  public boolean isOpen() {
    return switch (verdict) {
      case CONFIRMED -> true;
      case UNDECIDED ->
          ticker.read() - startNanos > VERDICT_TIMEOUT_NANOS && isEstablished.getAsBoolean();
      case REFUSED, FENCED, UNRECOGNIZED -> false;
    };
  }

  public void checkCall(RpcMethod<?, ?> method) throws RpcException {
    if (verdict == IncarnationVerdict.CONFIRMED
        || (!CLIENT_METHODS.contains(method) && (isOpen() || !GUARDED_METHODS.contains(method)))) {
      return;
    }
    throw new RpcException(
        verdict == IncarnationVerdict.REFUSED || verdict == IncarnationVerdict.FENCED
            ? RpcException.Status.LOST
            : RpcException.Status.UNAVAILABLE,
        describeRefusal());
  }

  /**
   * Verdicts arrive in any order, and an incarnation advances only in the order of their numbers.
   */
  public synchronized void acceptVerdict(IncarnationVerdict received) {
    if (received == IncarnationVerdict.UNRECOGNIZED
        || received.getNumber() <= verdict.getNumber()) {
      return;
    }
    verdict = received;
    if (received != IncarnationVerdict.CONFIRMED) {
      LOG.error("This node refuses requests: {}", describeRefusal());
    }
    if (received == IncarnationVerdict.FENCED) {
      try {
        DurableFiles.replace(fencedFile, new byte[0]);
      } catch (IOException e) {
        LOG.warn("Cannot write {}; after a restart only the directory fences it", fencedFile, e);
      }
    }
  }

  /** Takes over the verdict of another member. */
  public void acceptPeerReport(StorageReport peer, String incarnationId) {
    if (!incarnationId.isEmpty() && peer.getIncarnationId().equals(incarnationId)) {
      acceptVerdict(peer.getVerdict());
    }
  }

  private String describeRefusal() {
    return switch (verdict) {
      case REFUSED -> Namespaces.describeLoss(namespace);
      case FENCED ->
          "this incarnation of namespace %s was declared lost or removed, and never serves again"
              .formatted(namespace);
      case UNDECIDED, CONFIRMED, UNRECOGNIZED ->
          "namespace %s waits for the directory to confirm its incarnation".formatted(namespace);
    };
  }
}
