package dev.mover.runtime.file;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small JSON files mapped to records. Unknown and duplicate fields are errors. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION, JsonParser.Feature.ALLOW_COMMENTS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private JsonFiles() {}

  /** Builds and caches the deserializer of {@code type}. */
  public static void preloadReader(Class<?> type) {
    var _ = MAPPER.readerFor(type);
  }

  /** Reads {@code file}; the message of a syntax error names the file and the line. */
  public static <T> T read(Path file, Class<T> type) throws IOException {
    try {
      T value = MAPPER.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw new IOException(file + ": expected a JSON object, but found null");
      }
      return value;
    } catch (UnrecognizedPropertyException e) {
      throw new IOException(
          file
              + ": unknown field '"
              + e.getPropertyName()
              + "'; valid fields are "
              + e.getKnownPropertyIds(),
          e);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
      String message =
          e instanceof ValueInstantiationException
                  && e.getCause() instanceof IllegalArgumentException cause
              ? cause.getMessage()
              : e.getOriginalMessage();
      throw new IOException(file + line + ": " + message, e);
    }
  }

  /** Atomically and durably replaces {@code file} with {@code value}. */
  public static void write(Path file, Object value) throws IOException {
    String text = MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    DurableFiles.replace(file, text.getBytes(StandardCharsets.UTF_8));
  }
}
