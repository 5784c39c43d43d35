package dev.mover.gateway.routing;

import dev.mover.gateway.routing.AttemptSender.Attempt;
import dev.mover.protocol.AccessResponse;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.ReadGrant;
import dev.mover.protocol.ReadRequest;
import dev.mover.protocol.ResourceRoute;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.RpcCall;
import dev.mover.rpc.connection.Cancellation;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A read of a repository that its leader has admitted, and that any member may now serve. */
public final class AdmittedRead {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmittedRead.class);

  /** A follower responds before it reads any file. After this time the leader serves the read. */
  private static final Duration FOLLOWER_RESPONSE_TIMEOUT = Duration.ofMillis(300);

  private final ResourceRoute resource;
  private final RoutedRequest routed;
  private final Attempt admission;
  private final AccessResponse response;
  private final MemberLoads loads;
  private boolean isServedByFollower;

  /** {@code response} answers {@code admission}, the last attempt of {@code routed}. */
  AdmittedRead(
      ResourceRoute resource,
      RoutedRequest routed,
      Attempt admission,
      AccessResponse response,
      MemberLoads loads) {
    this.resource = resource;
    this.routed = routed;
    this.admission = admission;
    this.response = response;
    this.loads = loads;
  }

  public CopyId getCopyId() {
    return admission.copy();
  }

  /** Returns empty if the leader runs version 0.3.0. */
  public Optional<ReadGrant> findGrant() {
    return response.hasGrant() ? Optional.of(response.getGrant()) : Optional.empty();
  }

  /** Returns whether the result of {@link #openResponse} comes from a follower. */
  public boolean isServedByFollower() {
    return isServedByFollower;
  }

  /**
   * Sends {@code body} to the least busy member, and through {@code router} if that is the leader
   * or does not begin a response. The caller closes the result.
   */
  public InputStream openResponse(Router router, RequestBody body) throws IOException {
    MemberLoads.Assignment assignment = loads.assignRead(admission.address(), response.getGrant());
    try {
      if (!assignment.address.equals(admission.address())) {
        InputStream followerResponse = tryOpenFollowerResponse(assignment, body);
        if (followerResponse != null) {
          isServedByFollower = true;
          return followerResponse;
        }
        assignment.close();
        assignment = loads.assignReadTo(admission.address());
      }
      return new AssignedStream(router.readRepository(resource, body), assignment);
    } catch (IOException | RuntimeException e) {
      assignment.close();
      throw e;
    }
  }

  private @Nullable InputStream tryOpenFollowerResponse(
      MemberLoads.Assignment assignment, RequestBody body) throws IOException {
    ReadRequest request =
        ReadRequest.newBuilder()
            .setCopy(admission.copy())
            .setExpectedName(resource.getName())
            .setGrant(response.getGrant().toBuilder().clearFollowerAddresses())
            .build();
    Cancellation cancellation = new Cancellation();
    CompletableFuture<Boolean> isTimely = new CompletableFuture<>();
    var _ =
        isTimely
            .completeOnTimeout(false, FOLLOWER_RESPONSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
            .thenAccept(
                value -> {
                  if (!value) {
                    cancellation.cancel();
                  }
                });
    RpcCall<AccessResponse> call = null;
    boolean hasResponded = false;
    try {
      call =
          admission
              .group()
              .getRpcClient()
              .open(
                  assignment.address,
                  StorageMethods.READ,
                  request,
                  Router.READ_INACTIVITY_TIMEOUT,
                  cancellation);
      body.writeTo(call.getRequestBody());
      boolean isAccepted = call.awaitResponse().getStatus() == AccessResponse.Status.OK;
      hasResponded = isTimely.complete(true);
      if (hasResponded && isAccepted) {
        AssignedStream stream = new AssignedStream(new ResponseStream(call, routed), assignment);
        stream.awaitFirstByte();
        call = null;
        return stream;
      }
    } catch (RpcException e) {
      LOGGER.debug(
          "Follower {} cannot serve a read of {}", assignment.address, resource.getId(), e);
    } finally {
      isTimely.complete(true);
      if (call != null) {
        call.close();
      }
    }
    if (!hasResponded) {
      assignment.excludeMember();
    }
    return null;
  }

  /** A response that counts toward the load of its member until it is closed. */
  private static final class AssignedStream extends PushbackInputStream {
    private final MemberLoads.Assignment assignment;

    AssignedStream(InputStream response, MemberLoads.Assignment assignment) {
      super(response);
      this.assignment = assignment;
    }

    void awaitFirstByte() throws IOException {
      int value = read();
      if (value >= 0) {
        unread(value);
      }
      assignment.recordStart();
    }

    /** Delegates, which the superclass does only for itself. */
    @Override
    public long transferTo(OutputStream output) throws IOException {
      int byteCount = buf.length - pos;
      output.write(buf, pos, byteCount);
      pos = buf.length;
      return byteCount + in.transferTo(output);
    }

    @Override
    public synchronized void close() throws IOException {
      try (assignment) {
        super.close();
      }
    }
  }
}
