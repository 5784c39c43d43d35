package dev.mover.protocol.routing;

import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.CopyState;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and where a gateway replays one client request. Not thread-safe.
 *
 * <p>Storage fences and deduplicates, and the transport must deliver each attempt at most once.
 * This class keeps three rules:
 *
 * <ol>
 *   <li>After an attempt that may have been applied, the known version rises only by {@link
 *       #raiseKnownVersion}. Storage then either finds the attempt's receipt or refuses the replay.
 *   <li>After such an attempt, every failure is reported as an unknown outcome, except FENCED:
 *       storage looks for the receipt first, and a fence is never lowered.
 *   <li>A destination is activated only with the version and digest of its sealed source, and
 *       enters the route cache only once it has served a request. Until then every request passes
 *       through the source, so each can complete the activation.
 * </ol>
 */
public final class ReplayProcedure {
  /**
   * Precedes every receipt log, so storage refuses an attempt that names it, and tells its version.
   * Such an attempt is never applied, and needs no body.
   */
  public static final long NO_VERSION = -1;

  public sealed interface Action {
    /** Sends the next attempt at once. */
    record Replay() implements Action {}

    /** Sends the next attempt after a backoff. */
    record Hold() implements Action {}

    /** Executes {@code command} at the current route, so that no client waits for a coordinator. */
    record Activate(NamespaceCommand command) implements Action {}

    /** Ends the request. {@code message} is for the user. */
    record Fail(FailureReason reason, String message) implements Action {}
  }

  private Route route = Route.getDefaultInstance();
  private long knownVersion;
  private boolean mayBeApplied;
  private boolean hasMetCutover;
  private boolean isOutOfSpace;
  private boolean probesSpace;
  private String holdReason = "";

  /** The copy that forwarded this request to {@link #route}, if any. */
  private @Nullable CopyRecord sealedSource;

  private Route sourceRoute = Route.getDefaultInstance();

  /** {@code knownVersion} is one that the resource has reached, or {@link #NO_VERSION}. */
  public ReplayProcedure(long knownVersion) {
    this.knownVersion = knownVersion;
  }

  public Route getRoute() {
    return route;
  }

  /** Returns the version that the next attempt names. */
  public long getKnownVersion() {
    return probesSpace ? NO_VERSION : knownVersion;
  }

  /** Returns whether the next attempt only asks if a full namespace would take the body again. */
  public boolean probesSpace() {
    return probesSpace;
  }

  public boolean hasMetCutover() {
    return hasMetCutover;
  }

  /** Takes the route cache's entry before each attempt. */
  public void acceptCachedRoute(Route cached) {
    if (cached.getEpoch() > route.getEpoch()) {
      route = cached;
      sealedSource = null;
    }
  }

  /** Takes an answer with status OK, and returns the route that the cache may lack. */
  public Optional<Route> acceptSuccess() {
    return sealedSource == null ? Optional.empty() : Optional.of(route);
  }

  /** Takes an answer with any other status. */
  public Action acceptRefusal(AccessResponse response) {
    CopyRecord record = response.getRecord();
    hasMetCutover |= record.hasSuccessor() || record.getState() == CopyState.PAUSED;
    boolean wasProbe = probesSpace;
    probesSpace = response.getInvitesProbe();
    if (wasProbe && response.getStatus() == AccessResponse.Status.RECEIPT_EVICTED) {
      return new Action.Replay();
    }
    isOutOfSpace = response.getIsOutOfSpace();
    return switch (response.getStatus()) {
      case MOVED -> followSuccessor(record);
      case NOT_ACTIVE -> acceptInactiveCopy(record);
      case RETRY ->
          holdRequest(
              response.getMessage().isEmpty() ? "writes are paused" : response.getMessage());
      case RECEIPT_EVICTED -> advanceKnownVersion(record.getVersion());
      case FENCED ->
          new Action.Fail(FailureReason.FENCED, "the attachment or session is not current");
      case CLOSED ->
          createFailure(
              FailureReason.NOT_FOUND,
              "the resource is deleted or closed, or was renamed; see `repo restore` and `volume reopen`");
      case INVALID -> createFailure(FailureReason.INVALID, response.getMessage());
      case OK, STATUS_UNSPECIFIED, UNRECOGNIZED ->
          new Action.Fail(
              FailureReason.UNKNOWN_OUTCOME,
              "unexpected storage status " + response.getStatusValue());
    };
  }

  public Action acceptActivation(CommandResult result) {
    return result.getRecord().getState() == CopyState.STAGING
        ? holdUntilActive()
        : new Action.Replay();
  }

  /** Takes a version up to which storage has found that no attempt was applied. */
  public void raiseKnownVersion(long version) {
    knownVersion = Math.max(knownVersion, version);
  }

  /** Records that a write's attempt has no answer. */
  public void recordUnknownOutcome() {
    mayBeApplied |= getKnownVersion() != NO_VERSION;
  }

  /** Takes the failure of an attempt or of an activation to get an answer. */
  public Action acceptUnavailability(String cause) {
    isOutOfSpace = false;
    return holdRequest("namespace " + route.getNamespace() + " is unavailable (" + cause + ")");
  }

  public Action.Fail createTimeoutFailure() {
    return createFailure(
        isOutOfSpace ? FailureReason.NO_SPACE : FailureReason.UNAVAILABLE,
        "timed out, please retry: " + holdReason);
  }

  public Action.Fail createFailure(FailureReason reason, String message) {
    return mayBeApplied
        ? new Action.Fail(
            FailureReason.UNKNOWN_OUTCOME, message + "; the write may have been applied")
        : new Action.Fail(reason, message);
  }

  private Action acceptInactiveCopy(CopyRecord copy) {
    if (sealedSource != null && copy.getState() == CopyState.STAGING) {
      return new Action.Activate(Copies.createActivation(sealedSource));
    }
    Action hold = holdUntilActive();
    if (sealedSource != null && copy.getState() == CopyState.DELETED) {
      // The source has lost its Seal in a recovery, and has discarded this destination.
      route = sourceRoute;
      sealedSource = null;
    }
    return hold;
  }

  private Action followSuccessor(CopyRecord source) {
    sealedSource = source;
    sourceRoute = route;
    route = source.getSuccessor();
    holdReason = "the resource is moving to namespace " + route.getNamespace();
    return new Action.Replay();
  }

  private Action advanceKnownVersion(long version) {
    holdReason = "storage has evicted the receipts after version " + knownVersion;
    // A recovery can lower the version, and a lower one only makes storage check more receipts.
    if (mayBeApplied && version >= knownVersion) {
      return createFailure(FailureReason.UNKNOWN_OUTCOME, "please retry: " + holdReason);
    }
    knownVersion = version;
    return new Action.Replay();
  }

  private Action holdUntilActive() {
    return holdRequest("the copy in namespace " + route.getNamespace() + " is not active");
  }

  private Action holdRequest(String reason) {
    holdReason = reason;
    return new Action.Hold();
  }
}
