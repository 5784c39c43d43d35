package dev.mover.gateway.smarthttp;

import com.google.common.hash.Funnels;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.routing.AdmittedRead;
import dev.mover.gateway.routing.Router;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.UploadPackRequests;
import dev.mover.protocol.ReadGrant;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.time.Deadline;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Streams advertisements and fetches to authorized clients of any transport. The leader admits each
 * read; the cache, a follower or the leader then supplies the response. Thread-safe.
 */
public final class RepositoryReader {
  /** About 20,000 wants. A larger request is not retained while a slow client reads its pack. */
  private static final long MAX_RESUMABLE_REQUEST_BYTES = 1 << 20;

  /** After this many shared responses were abandoned, a request gets one of its own. */
  private static final int MAX_ABANDONED_COUNT = 2;

  /** What supplied a response. */
  public enum Origin {
    CACHE,
    FOLLOWER,
    LEADER
  }

  /**
   * The receiver of one response.
   *
   * @param description identifies the request in the log
   * @param holdDeadline ends the hold of the first request to storage
   */
  record Client(
      Claims claims,
      OutputStream output,
      String description,
      Deadline holdDeadline,
      ResumableRead.Admission admission) {}

  private final Router router;
  private final SpoolFactory spools;
  private final Map<Origin, LongAdder> readCounts = new EnumMap<>(Origin.class);

  RepositoryReader(Router router, SpoolFactory spools) {
    this.router = router;
    this.spools = spools;
    for (Origin origin : Origin.values()) {
      readCounts.put(origin, new LongAdder());
    }
  }

  public long getReadCount(Origin origin) {
    return Objects.requireNonNull(readCounts.get(origin)).sum();
  }

  /** Answers an advertisement {@code request} of {@link GitRequests}. */
  void sendAdvertisement(ResourceRoute repository, RequestBody request, Client client)
      throws IOException {
    sendResponse(
        repository,
        request,
        /* checkpointRequest= */ null,
        UploadPackRequests.Kind.REF_LISTING,
        client);
  }

  /** Answers one stateless upload-pack request, which is the content of {@code body}. */
  void sendUploadPack(ResourceRoute repository, int protocolVersion, Spool body, Client client)
      throws IOException {
    RequestBody request =
        GitRequests.encodeUploadPack(protocolVersion, client.claims().isAdmin(), body);
    if (body.getSizeBytes() <= MAX_RESUMABLE_REQUEST_BYTES) {
      UploadPackRequests.Kind kind = UploadPackRequests.classify(body.openForParsing());
      RequestBody checkpointRequest =
          kind == UploadPackRequests.Kind.REF_LISTING
              ? null
              : GitRequests.encodeUploadPackWithCheckpoints(
                  protocolVersion, client.claims().isAdmin(), body);
      sendResponse(repository, request, checkpointRequest, kind, client);
      return;
    }
    try (InputStream response =
        router.withDeadline(client.holdDeadline()).readRepository(repository, request)) {
      countRead(Origin.LEADER);
      createRead(repository, client, /* isRefListing= */ false, body::discardContent)
          .sendResponse(response, () -> router.readRepository(repository, request));
    }
  }

  /** {@code checkpointRequest} equals {@code request}, but accepts a pack with checkpoints. */
  private void sendResponse(
      ResourceRoute repository,
      RequestBody request,
      @Nullable RequestBody checkpointRequest,
      UploadPackRequests.Kind kind,
      Client client)
      throws IOException {
    Router firstRouter = router.withDeadline(client.holdDeadline());
    AdmittedRead admitted = firstRouter.admitRead(repository, GitRequests.encodeGetHead());
    ResumableRead read =
        createRead(
            repository,
            client,
            kind == UploadPackRequests.Kind.REF_LISTING,
            /* largeRequest= */ null);
    ReadGrant grant = admitted.findGrant().orElse(null);
    GrowingPack.Storage storage = body -> router.readRepository(repository, body);
    ResumableRead.Source source = () -> storage.openResponse(request);
    int abandonedCount = 0;
    for (; grant != null && abandonedCount < MAX_ABANDONED_COUNT; abandonedCount++) {
      try (ResponseCache.Lease lease =
          spools
              .getResponseCache()
              .acquireLease(
                  new ResponseCache.Key(
                      admitted.getCopyId(), grant.getHistoryId(), hashRequest(request)),
                  kind == UploadPackRequests.Kind.FETCH_BY_IDS
                      ? grant.getResponseBaseVersion()
                      : grant.getVersion(),
                  grant.getVersion())) {
        if (lease.isProducer()) {
          read.shareAs(lease.getResponse());
          if (checkpointRequest == null || abandonedCount > 0) {
            try (InputStream response =
                openResponse(admitted, abandonedCount == 0 ? firstRouter : router, request)) {
              read.sendResponse(response, source);
            }
            return;
          }
          try (InputStream response = openResponse(admitted, firstRouter, checkpointRequest)) {
            read.sendResponseWithCheckpoints(
                response,
                source,
                announcement ->
                    spools.tryCreateGrowingPack(repository, client.claims(), announcement),
                storage);
          }
          return;
        }
        if (read.awaitSharedResponse(lease.getResponse())) {
          countRead(Origin.CACHE);
          if (read.trySendSharedResponse(lease.getResponse(), storage)) {
            return;
          }
        }
      }
    }
    try (InputStream response =
        openResponse(admitted, abandonedCount == 0 ? firstRouter : router, request)) {
      read.sendResponse(response, source);
    }
  }

  private InputStream openResponse(AdmittedRead admitted, Router firstRouter, RequestBody request)
      throws IOException {
    InputStream response = admitted.openResponse(firstRouter, request);
    countRead(admitted.isServedByFollower() ? Origin.FOLLOWER : Origin.LEADER);
    return response;
  }

  private ResumableRead createRead(
      ResourceRoute repository,
      Client client,
      boolean isRefListing,
      @Nullable Closeable largeRequest) {
    return new ResumableRead(
        client.output(),
        client.description(),
        client.admission(),
        output -> spools.createResponseSpool(repository, client.claims(), isRefListing, output),
        largeRequest);
  }

  private void countRead(Origin origin) {
    Objects.requireNonNull(readCounts.get(origin)).increment();
  }

  private static HashCode hashRequest(RequestBody request) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    request.writeTo(Funnels.asOutputStream(hasher));
    return hasher.hash();
  }
}
