package dev.mover.gateway.api.resource;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Scope;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.Policy;
import dev.mover.git.proto.PolicyUpdate;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.proto.ReflogRestore;
import dev.mover.git.wire.GitRequests;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A repository's policy and reflog. */
public record MetadataRoutes(
    Topology topology, AuditRecorder audit, Authorizer authorizer, Authors authors, Router router) {
  private static final int MAX_PATTERN_COUNT = 1000;
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_SIZE = 10_000;

  record PolicyView(
      String id,
      String name,
      List<String> protectedRefs,
      List<String> hiddenRefs,
      @Nullable Long maxBlobBytes,
      boolean readOnly) {}

  record ReflogPage(String id, List<ReflogEntryView> items, @Nullable String nextCursor) {}

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/repositories/policy", this::getPolicy, "name", "id")
            .withResourceScope(Scope.READ),
        ApiRoute.forPost(
                "/repositories/policy",
                this::updatePolicy,
                "name",
                "id",
                "clear",
                "unprotect",
                "unhide",
                "protect",
                "hide",
                "maxBlobBytes",
                "readOnly")
            .withResourceScope(Scope.ADMIN),
        ApiRoute.forGet(
                "/repositories/reflog",
                this::listReflog,
                "name",
                "id",
                "limit",
                "cursor",
                "afterVersion")
            .withResourceScope(Scope.READ),
        ApiRoute.forPost(
            "/repositories/reflog/restore",
            this::restoreReflog,
            "name",
            "id",
            "position",
            "entries"));
  }

  /** Throws the reason in {@code outcome}, unless it is empty. */
  @CanIgnoreReturnValue
  static ByteString checkOutcome(ByteString outcome) throws IOException {
    if (!outcome.isEmpty()) {
      throw HttpError.refused(PushOutcome.parseFrom(outcome).getRejections(0).getReason());
    }
    return outcome;
  }

  private PolicyView getPolicy(ApiRequest request) throws IOException {
    return callRepository(request, this::readPolicy);
  }

  private PolicyView updatePolicy(ApiRequest request) throws IOException {
    PolicyUpdate update = parsePolicyUpdate(request.parameters());
    UpgradeCheck.checkAllNodesUpgraded(topology, "a policy");
    RequestBody write =
        GitRequests.encodePolicyUpdate(authors.createAuthor(request.claims()), update);
    String detail = TextFormat.printer().emittingSingleLine(true).printToString(update).strip();
    ResourceRoute updated =
        callRepository(
            request,
            repository -> {
              commitWrite(request, repository, "repository.policy", detail, write);
              return repository;
            });
    try {
      return readPolicy(updated);
    } catch (AccessException e) {
      throw HttpError.unavailable(
          "the policy was changed, but cannot be read back: " + e.getMessage());
    }
  }

  private static PolicyUpdate parsePolicyUpdate(Parameters parameters) throws HttpError {
    PolicyUpdate.Builder update =
        PolicyUpdate.newBuilder()
            .setClearsPolicy(parameters.getBooleanOrDefault("clear", false))
            .addAllUnprotectedPatterns(parameters.getStrings("unprotect", MAX_PATTERN_COUNT))
            .addAllUnhiddenPatterns(parameters.getStrings("unhide", MAX_PATTERN_COUNT))
            .addAllProtectedPatterns(parameters.getStrings("protect", MAX_PATTERN_COUNT))
            .addAllHiddenPatterns(parameters.getStrings("hide", MAX_PATTERN_COUNT));
    if (parameters.hasField("maxBlobBytes")) {
      update.setMaxBlobBytes(parameters.getLong("maxBlobBytes", 0, Long.MAX_VALUE));
    }
    if (parameters.hasField("readOnly")) {
      update.setIsReadOnly(parameters.getBooleanOrDefault("readOnly", false));
    }
    return update.build();
  }

  private PolicyView readPolicy(ResourceRoute repository) throws IOException {
    Policy policy =
        readMetadata(repository, MetadataQuery.getDefaultInstance(), /* showsHiddenRefs= */ false)
            .getPolicy();
    return new PolicyView(
        repository.getId(),
        repository.getName(),
        policy.getProtectedPatternsList(),
        policy.getHiddenPatternsList(),
        policy.getMaxBlobBytes() == 0 ? null : policy.getMaxBlobBytes(),
        policy.getIsReadOnly());
  }

  private ReflogPage listReflog(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    MetadataQuery query =
        MetadataQuery.newBuilder()
            .setLimit(
                (int) parameters.getLongOrDefault("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE))
            .setBeforePosition(
                parameters.getStringOrEmpty("cursor").isEmpty()
                    ? Long.MAX_VALUE
                    : parameters.getLong("cursor", 0, Long.MAX_VALUE))
            .setAfterVersion(parameters.getLongOrDefault("afterVersion", 0, Long.MAX_VALUE, 0))
            .build();
    return callRepository(
        request,
        repository -> {
          MetadataResponse page = readMetadata(repository, query, request.claims().isAdmin());
          return new ReflogPage(
              repository.getId(),
              Lists.transform(page.getEntriesList(), ReflogEntryView::from),
              page.getNextPosition() == 0 ? null : Long.toString(page.getNextPosition()));
        });
  }

  private Map<String, String> restoreReflog(ApiRequest request) throws IOException {
    ReflogRestore.Builder restore =
        ReflogRestore.newBuilder()
            .setExpectedEntryCount(request.parameters().getLong("position", 0, Long.MAX_VALUE));
    for (JsonNode entry : request.parameters().getArray("entries", MAX_PAGE_SIZE)) {
      restore.addEntries(ReflogEntryView.parseEntry(entry));
    }
    UpgradeCheck.checkAllNodesUpgraded(topology, "the reflog");
    RequestBody write =
        GitRequests.encodeReflogRestore(authors.createAuthor(request.claims()), restore.build());
    return callRepository(
        request,
        repository -> {
          commitWrite(
              request,
              repository,
              "repository.restore-reflog",
              restore.getEntriesCount() + " entries",
              write);
          return Map.of("id", repository.getId());
        });
  }

  private void commitWrite(
      ApiRequest request, ResourceRoute repository, String action, String detail, RequestBody write)
      throws IOException {
    audit.runRecorded(
        request,
        AuditRecorder.createEvent(action, repository.getName(), detail),
        repository.getRoute().getNamespace(),
        AuditRecorder.Durability.REQUIRED,
        () -> checkOutcome(router.writeWithAllowance(repository, write, Duration.ZERO)));
  }

  private MetadataResponse readMetadata(
      ResourceRoute repository, MetadataQuery query, boolean showsHiddenRefs) throws IOException {
    try (InputStream response =
        router.readRepository(
            repository, GitRequests.encodeMetadataQuery(query, showsHiddenRefs))) {
      return MetadataResponse.parseFrom(response);
    } catch (AccessException e) {
      if (e.getReason() == FailureReason.INVALID) {
        UpgradeCheck.checkAllNodesUpgraded(topology, "reading a policy or a reflog");
      }
      throw e;
    }
  }

  /** The optional field "id" keeps a request from reaching a later owner of the name. */
  private <T> T callRepository(ApiRequest request, Authorizer.ResourceCall<T> call)
      throws IOException {
    String expectedId = request.parameters().getStringOrEmpty("id");
    return authorizer.callByName(
        request.claims(),
        ResourceKind.REPOSITORY,
        request.parameters().getString("name"),
        repository -> {
          if (!expectedId.isEmpty() && !expectedId.equals(repository.getId())) {
            throw new AccessException(
                FailureReason.NOT_FOUND,
                "the name " + repository.getName() + " belongs to another repository");
          }
          return call.runCall(repository);
        });
  }
}
