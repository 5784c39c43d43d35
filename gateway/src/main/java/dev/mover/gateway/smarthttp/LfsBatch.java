package dev.mover.gateway.smarthttp;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.LfsTokens;
import dev.mover.gateway.http.HttpError;
import dev.mover.git.lfs.LfsOids;
import dev.mover.git.proto.LfsResponse;
import dev.mover.git.wire.LfsProtocol;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** A request of the Git LFS batch API, and the rules for its response. */
record LfsBatch(boolean isUpload, List<Item> items) {
  private static final String BASIC_TRANSFER = "basic";
  private static final String HASH_ALGORITHM = "sha256";

  /** The error of one object. */
  record Problem(int status, String message) {}

  /** A requested object. Without a {@code problem}, its oid and size are valid. */
  record Item(String oid, long sizeBytes, @Nullable Problem problem) {}

  static LfsBatch parse(JsonNode request, long maxObjectBytes) throws HttpError {
    String operation = request.path("operation").asText();
    boolean isUpload = operation.equals("upload");
    JsonNode objects = request.path("objects");
    JsonNode transfers = request.path("transfers");
    if (!isUpload && !operation.equals("download")) {
      throw HttpError.invalidArgument("operation must be 'upload' or 'download'");
    }
    if (!objects.isArray()) {
      throw HttpError.invalidArgument("objects must be an array");
    }
    if (objects.size() > LfsProtocol.MAX_BATCH_OBJECT_COUNT) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "the batch has %d objects; the limit is %d"
              .formatted(objects.size(), LfsProtocol.MAX_BATCH_OBJECT_COUNT));
    }
    if (!transfers.isEmpty()
        && transfers.valueStream().map(JsonNode::asText).noneMatch(BASIC_TRANSFER::equals)) {
      throw HttpError.invalidArgument("transfers must include 'basic', the only supported one");
    }
    String algorithm = request.path("hash_algo").asText("");
    boolean hasSha256 = algorithm.isEmpty() || algorithm.equals(HASH_ALGORITHM);
    long maxBytes = isUpload ? maxObjectBytes : Long.MAX_VALUE;
    return new LfsBatch(
        isUpload,
        objects.valueStream().map(object -> parseItem(object, hasSha256, maxBytes)).toList());
  }

  List<ByteString> listOids() {
    return items.stream()
        .filter(item -> item.problem() == null)
        .map(item -> ByteString.fromHex(item.oid()))
        .toList();
  }

  /** {@code stored} answers the lookup of {@link #listOids}. */
  ObjectNode createResponse(LfsResponse stored, String objectsUrl, LfsTokens.Grant grant)
      throws HttpError {
    Map<String, Long> storedSizes = new HashMap<>();
    stored
        .getObjectsList()
        .forEach(
            object -> storedSizes.put(LfsOids.formatOid(object.getOid()), object.getSizeBytes()));
    ObjectNode response = JsonNodeFactory.instance.objectNode();
    ArrayNode objects =
        response
            .put("transfer", BASIC_TRANSFER)
            .put("hash_algo", HASH_ALGORITHM)
            .putArray("objects");
    for (Item item : items) {
      ObjectNode object = objects.addObject().put("oid", item.oid()).put("size", item.sizeBytes());
      Long storedBytes = storedSizes.get(item.oid());
      Problem problem = findProblem(item, storedBytes);
      if (problem != null) {
        object.putObject("error").put("code", problem.status()).put("message", problem.message());
      } else if (!isUpload || storedBytes == null) {
        if (isUpload && stored.getIsReadOnly()) {
          throw new HttpError(HttpError.Code.PERMISSION_DENIED, "the repository is read-only");
        }
        object
            .put("authenticated", true)
            .putObject("actions")
            .putObject(isUpload ? "upload" : "download")
            .put("href", objectsUrl + '/' + item.oid())
            .put("expires_in", grant.expiresInSeconds())
            .putObject("header")
            .put("Authorization", grant.authorization());
      }
    }
    return response;
  }

  private @Nullable Problem findProblem(Item item, @Nullable Long storedBytes) {
    if (item.problem() != null) {
      return item.problem();
    }
    if (storedBytes == null) {
      return isUpload ? null : new Problem(HttpStatus.NOT_FOUND_404, "the object does not exist");
    }
    return storedBytes == item.sizeBytes()
        ? null
        : new Problem(
            HttpStatus.UNPROCESSABLE_ENTITY_422,
            "the object has %d bytes, not %d".formatted(storedBytes, item.sizeBytes()));
  }

  private static Item parseItem(JsonNode object, boolean hasSha256, long maxBytes) {
    String oid = object.path("oid").asText();
    JsonNode size = object.path("size");
    String violation = null;
    if (!hasSha256) {
      return new Item(
          oid, size.asLong(), new Problem(HttpStatus.CONFLICT_409, "hash_algo must be 'sha256'"));
    } else if (LfsOids.parseOid(oid).isEmpty()) {
      violation = "oid must have 64 lowercase hexadecimal digits";
    } else if (!size.isIntegralNumber() || !size.canConvertToLong() || size.asLong() < 0) {
      violation = "size must be an integer of at least 0";
    } else if (size.asLong() > maxBytes) {
      violation = LfsTransfers.formatSizeLimit(maxBytes);
    }
    return new Item(
        oid,
        size.asLong(),
        violation == null ? null : new Problem(HttpStatus.UNPROCESSABLE_ENTITY_422, violation));
  }
}
