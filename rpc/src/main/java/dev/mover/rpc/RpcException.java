package dev.mover.rpc;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A failed call. The status says whether the request may have taken effect. */
public final class RpcException extends IOException {
  private static final long serialVersionUID = 1;
  private static final int MAX_MESSAGE_CHARACTERS = 4096;

  /** Part of the wire format: an unregistered method has no status of its own. */
  public static final String UNREGISTERED_SUFFIX = " is not registered";

  /** The constant names are part of the wire format. */
  public enum Status {
    /** No effect: the node does not lead its group. */
    NOT_LEADER,
    /** No effect: the node cannot serve the request at present. */
    UNAVAILABLE,
    /** No effect: a queue is full. The node is healthy, so a retry goes to the same one. */
    OVERLOADED,
    /** No effect: the request was not sent. */
    UNREACHABLE,
    /** No effect: the request is malformed, and a retry fails too. */
    INVALID,
    /** No effect: stored or transferred data failed verification. */
    CORRUPT,
    /** No effect: the node's group has lost its state, and refuses until an operator acts. */
    LOST,
    /** Unknown outcome: the deadline passed, or the peer stopped sending keepalives. */
    TIMEOUT,
    /** Unknown outcome: the handler failed unexpectedly. */
    INTERNAL,
    /** Unknown outcome: the connection closed or delivered an invalid frame. */
    DISCONNECTED
  }

  private final Status status;
  private final @Nullable String leaderAddress;
  private final boolean thrownByClient;

  public RpcException(Status status, String message) {
    this(status, message, null);
  }

  public RpcException(Status status, String message, @Nullable Throwable cause) {
    this(status, message, cause, null, false);
  }

  private RpcException(
      Status status,
      String message,
      @Nullable Throwable cause,
      @Nullable String leaderAddress,
      boolean thrownByClient) {
    super(message, cause);
    this.status = status;
    this.leaderAddress = leaderAddress;
    this.thrownByClient = thrownByClient;
  }

  /** Creates a NOT_LEADER error; {@code leaderAddress} is null or empty if no leader is known. */
  public static RpcException notLeader(@Nullable String leaderAddress) {
    return new RpcException(
        Status.NOT_LEADER, "the node is not the leader", null, leaderAddress, false);
  }

  public static RpcException createClientError(
      Status status, String message, @Nullable Throwable cause, @Nullable String leaderAddress) {
    return new RpcException(status, message, cause, leaderAddress, true);
  }

  public Status getStatus() {
    return status;
  }

  /** Returns the leader hint of a NOT_LEADER error. */
  public Optional<String> getLeaderAddress() {
    return Optional.ofNullable(leaderAddress).filter(address -> !address.isEmpty());
  }

  /** Returns whether the node lacks the method, because it is starting or runs an older release. */
  public boolean isUnregisteredMethod() {
    return status == Status.UNAVAILABLE
        && String.valueOf(getMessage()).endsWith(UNREGISTERED_SUFFIX);
  }

  public boolean isOutcomeUnknown() {
    return switch (status) {
      case NOT_LEADER, UNAVAILABLE, OVERLOADED, UNREACHABLE, INVALID, CORRUPT, LOST -> false;
      case TIMEOUT, INTERNAL, DISCONNECTED -> true;
    };
  }

  /** Returns the strings that {@link #decodeFields} reads. */
  public String[] toWireFields() {
    return new String[] {
      status.name(),
      Ascii.truncate(String.valueOf(getMessage()), MAX_MESSAGE_CHARACTERS, "..."),
      getLeaderAddress().orElse("")
    };
  }

  public static RpcException decodeFields(CodedInputStream fields) throws IOException {
    Status status = Enums.getIfPresent(Status.class, fields.readString()).or(Status.INTERNAL);
    return createClientError(status, fields.readString(), null, fields.readString());
  }

  /** Describes a call that was not sent. */
  public static RpcException createUnreachable(String address, IOException cause) {
    return createClientError(
        Status.UNREACHABLE,
        "cannot connect to " + address + ": " + cause.getMessage(),
        cause,
        null);
  }

  /** Describes a call that may have been sent. */
  public static RpcException createTransportError(
      String methodName, String address, IOException cause) {
    return createClientError(
        cause instanceof SocketTimeoutException ? Status.TIMEOUT : Status.DISCONNECTED,
        methodName + " at " + address + ": " + cause.getMessage(),
        cause,
        null);
  }

  public boolean isThrownByClient() {
    return thrownByClient;
  }
}
