package dev.mover.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.mover.runtime.memory.MemoryAccount;
import dev.mover.runtime.memory.MemoryReservation;
import dev.mover.runtime.text.Sizes;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the body of one request, and holds the memory of its bytes and tree until closed. */
public final class JsonBody implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 4 << 20;

  /** A body below this length needs no reservation, so a full pool cannot block a revocation. */
  private static final int UNRESERVED_BODY_BYTES = 512;

  /** The buffer, the parser's copy of a string as UTF-16, and the string. */
  private static final int HEAP_BYTES_PER_BODY_BYTE = 6;

  /** Each of the characters "{[,:" adds at most a node with its collection, or a map entry. */
  private static final int HEAP_BYTES_PER_DELIMITER = 160;

  private final MemoryAccount account;
  private @Nullable MemoryReservation memory;

  public JsonBody(MemoryAccount account) {
    this.account = account;
  }

  public JsonNode readTree(Exchange exchange, JsonMapper mapper) throws IOException {
    try (InputStream input = exchange.openRequestBody()) {
      byte[] buffer = new byte[UNRESERVED_BODY_BYTES];
      int length = 0;
      while ((length += input.readNBytes(buffer, length, buffer.length - length))
          == buffer.length) {
        if (length > MAX_BODY_BYTES) {
          throw new HttpError(
              HttpError.Code.TOO_LARGE, "the body exceeds " + Sizes.format(MAX_BODY_BYTES));
        }
        int capacity = 2 * length >= MAX_BODY_BYTES ? MAX_BODY_BYTES + 1 : 2 * length;
        reserveMemory(length + capacity);
        buffer = Arrays.copyOf(buffer, capacity);
      }
      if (length >= UNRESERVED_BODY_BYTES) {
        reserveMemory(estimateTreeBytes(buffer, length));
      }
      JsonNode value = mapper.readTree(buffer, 0, length);
      return value.isMissingNode() ? mapper.createObjectNode() : value;
    } catch (JsonProcessingException e) {
      throw HttpError.invalidArgument("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (CharConversionException e) {
      throw HttpError.invalidArgument("the body is not UTF-8");
    }
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }

  private static long estimateTreeBytes(byte[] body, int length) {
    long sizeBytes = (long) HEAP_BYTES_PER_BODY_BYTE * length;
    for (int index = 0; index < length; index++) {
      if (body[index] == '{' || body[index] == '[' || body[index] == ',' || body[index] == ':') {
        sizeBytes += HEAP_BYTES_PER_DELIMITER;
      }
    }
    return sizeBytes;
  }

  private void reserveMemory(long sizeBytes) throws HttpError {
    if (sizeBytes > account.getMaxReservationBytes()) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "parsing the body needs %s of memory, and the gateway grants at most %s"
              .formatted(Sizes.format(sizeBytes), Sizes.format(account.getMaxReservationBytes())));
    }
    if (memory == null) {
      memory = account.tryReserve(sizeBytes);
      if (memory != null) {
        return;
      }
    } else if (memory.tryResize(sizeBytes)) {
      return;
    }
    throw HttpError.unavailable(
        "request bodies in progress fill the gateway's memory, please retry");
  }
}
