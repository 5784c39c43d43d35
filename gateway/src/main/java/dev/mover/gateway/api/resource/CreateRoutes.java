package dev.mover.gateway.api.resource;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.Digest;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceSpec;
import dev.mover.runtime.RandomIds;
import dev.mover.volume.VolumeGeometry;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creation of repositories and volumes, singly and in bulk. */
public final class CreateRoutes {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int MAX_BULK_COUNT = 10_000;
  private static final List<String> ITEM_FIELDS = List.of("kind", "name", "sizeBytes", "namespace");

  /** {@code errorCode} is that of a single create, so UNAVAILABLE leaves the outcome unknown. */
  record BulkItemView(
      String name,
      @Nullable ResourceView resource,
      @Nullable String error,
      HttpError.@Nullable Code errorCode) {}

  private final ResourceCreator creator;
  private final Router router;

  public CreateRoutes(ResourceCreator creator, Router router) {
    this.creator = creator;
    this.router = router;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost(
            "/repositories",
            request -> createResource(request, ResourceKind.REPOSITORY),
            "name",
            "namespace"),
        ApiRoute.forPost(
            "/volumes",
            request -> createResource(request, ResourceKind.VOLUME),
            "name",
            "sizeBytes",
            "namespace"),
        ApiRoute.forPost("/resources/bulk-create", this::createInBulk, "items"));
  }

  private ResourceView createResource(ApiRequest request, ResourceKind kind) throws IOException {
    ReserveName reservation = parseReservation(request.parameters(), kind);
    return ResourceView.from(
        creator
            .withDeadline(router.createHoldDeadline())
            .createResources(request, List.of(reservation))
            .getFirst()
            .getResourceOrThrow());
  }

  private Page<BulkItemView> createInBulk(ApiRequest request) throws IOException {
    List<ReserveName> reservations = new ArrayList<>();
    for (JsonNode element : request.parameters().getArray("items", MAX_BULK_COUNT)) {
      try {
        Parameters item = new Parameters(element, /* isQuery= */ false, ITEM_FIELDS);
        ResourceKind kind =
            item.getEnum("kind", List.of(ResourceKind.REPOSITORY, ResourceKind.VOLUME));
        reservations.add(parseReservation(item, kind));
      } catch (HttpError e) {
        throw HttpError.invalidArgument("items[" + reservations.size() + "]: " + e.getMessage());
      }
    }
    return Page.ofAll(
        creator.createResources(request, reservations).stream()
            .map(CreateRoutes::describeCreation));
  }

  private static BulkItemView describeCreation(ResourceCreator.Creation creation) {
    try {
      return new BulkItemView(
          creation.getName(), ResourceView.from(creation.getResourceOrThrow()), null, null);
    } catch (HttpError e) {
      return new BulkItemView(creation.getName(), null, e.getMessage(), e.getCode());
    }
  }

  private static ReserveName parseReservation(Parameters parameters, ResourceKind kind)
      throws HttpError {
    String name = parameters.getResourceName("name");
    ResourceSpec.Builder spec = ResourceSpec.newBuilder().setKind(kind);
    if (kind == ResourceKind.VOLUME) {
      spec.setVolumeSizeBytes(parseVolumeSize(parameters)).setVolumeHashKey(generateHashKey());
    } else if (parameters.getLongOrDefault("sizeBytes", 0, Long.MAX_VALUE, 0) != 0) {
      throw HttpError.invalidArgument("field 'sizeBytes' is valid only for a volume");
    }
    return ReserveName.newBuilder()
        .setResourceId(RandomIds.generateId())
        .setName(name)
        .setSpec(spec)
        .setNamespace(parameters.getStringOrEmpty("namespace"))
        .build();
  }

  static long parseVolumeSize(Parameters parameters) throws HttpError {
    long sizeBytes = parameters.getLong("sizeBytes", 0, Long.MAX_VALUE);
    try {
      VolumeGeometry.validateSize(sizeBytes);
    } catch (IllegalArgumentException e) {
      throw HttpError.invalidArgument(String.valueOf(e.getMessage()));
    }
    return sizeBytes;
  }

  private static ByteString generateHashKey() {
    byte[] key = new byte[Digest.HASH_KEY_BYTES];
    RANDOM.nextBytes(key);
    return ByteString.copyFrom(key);
  }
}
