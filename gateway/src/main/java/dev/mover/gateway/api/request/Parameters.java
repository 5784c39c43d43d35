package dev.mover.gateway.api.request;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.directory.ResourceNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The fields of a JSON object or a query, with errors that name the field. Null means absent. */
public final class Parameters {
  private static final int MAX_STRING_LENGTH = 4096;

  private final JsonNode fields;

  /** Query values are text, and are converted to the expected type. */
  private final boolean isQuery;

  public Parameters(JsonNode fields, boolean isQuery, List<String> validNames) throws HttpError {
    if (!fields.isObject()) {
      throw HttpError.invalidArgument("expected a JSON object with the fields " + validNames);
    }
    for (Map.Entry<String, JsonNode> field : fields.properties()) {
      if (!validNames.contains(field.getKey())) {
        throw HttpError.invalidArgument(
            "unknown field '%s'; the valid fields are %s".formatted(field.getKey(), validNames));
      }
    }
    this.fields = fields;
    this.isQuery = isQuery;
  }

  public boolean hasField(String name) {
    return fields.hasNonNull(name);
  }

  public String getString(String name) throws HttpError {
    return parseString(name, getRequired(name), MAX_STRING_LENGTH);
  }

  /** Returns a string that is valid as the name of a repository or a volume. */
  public String getResourceName(String field) throws HttpError {
    String name = getString(field);
    Optional<String> violation = ResourceNames.findViolation(name);
    if (violation.isPresent()) {
      throw HttpError.invalidArgument(violation.get());
    }
    return name;
  }

  /** Returns "" if the field is absent. */
  public String getStringOrEmpty(String name) throws HttpError {
    return getStringOrEmpty(name, MAX_STRING_LENGTH);
  }

  public String getStringOrEmpty(String name, int maxLength) throws HttpError {
    return hasField(name) && !"".equals(fields.get(name).textValue())
        ? parseString(name, fields.get(name), maxLength)
        : "";
  }

  public long getLong(String name, long min, long max) throws HttpError {
    JsonNode value = getRequired(name);
    Long number = isQuery || value.isIntegralNumber() ? Longs.tryParse(value.asText()) : null;
    if (number == null || number < min || number > max) {
      throw createError(name, "an integer from " + min + " to " + max, value);
    }
    return number;
  }

  public long getLongOrDefault(String name, long min, long max, long defaultValue)
      throws HttpError {
    return hasField(name) ? getLong(name, min, max) : defaultValue;
  }

  public boolean getBooleanOrDefault(String name, boolean defaultValue) throws HttpError {
    if (!hasField(name)) {
      return defaultValue;
    }
    JsonNode value = fields.get(name);
    return switch (isQuery || value.isBoolean() ? value.asText() : "") {
      case "true" -> true;
      case "false" -> false;
      default -> throw createError(name, "true or false", value);
    };
  }

  /** Returns the one of {@code choices} that the field names, in any letter case. */
  public <E extends Enum<E>> E getEnum(String name, Collection<E> choices) throws HttpError {
    String text = getString(name);
    return choices.stream()
        .filter(choice -> Ascii.equalsIgnoreCase(choice.name(), text))
        .findFirst()
        .orElseThrow(() -> createError(name, "one of " + choices, fields.get(name)));
  }

  public List<JsonNode> getArray(String name, int maxCount) throws HttpError {
    JsonNode value = getRequired(name);
    if (!value.isArray() || value.size() > maxCount) {
      throw createError(name, "an array of at most " + maxCount + " elements", value);
    }
    return value.valueStream().toList();
  }

  /** Returns an empty list if the field is absent. */
  public List<String> getStrings(String name, int maxCount) throws HttpError {
    List<String> strings = new ArrayList<>();
    if (hasField(name)) {
      for (JsonNode element : getArray(name, maxCount)) {
        strings.add(parseString(name + "[" + strings.size() + "]", element, MAX_STRING_LENGTH));
      }
    }
    return strings;
  }

  private JsonNode getRequired(String name) throws HttpError {
    if (!hasField(name)) {
      throw HttpError.invalidArgument("field '" + name + "' is required");
    }
    return fields.get(name);
  }

  private static String parseString(String name, JsonNode value, int maxLength) throws HttpError {
    if (!value.isTextual() || value.asText().isEmpty() || value.asText().length() > maxLength) {
      throw createError(name, "a string of 1 to " + maxLength + " characters", value);
    }
    return value.asText();
  }

  private static HttpError createError(String name, String expected, JsonNode actual) {
    return HttpError.invalidArgument(
        "field '%s' must be %s, but is %s"
            .formatted(name, expected, Ascii.truncate(actual.toString(), 60, "...")));
  }
}
