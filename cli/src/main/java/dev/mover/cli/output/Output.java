package dev.mover.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.google.common.collect.ImmutableList;
import dev.mover.cli.api.ApiClient;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A command's result on stdout, as text or one JSON value, and its notices and progress on stderr.
 */
public final class Output {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET);

  /** Produces the items of a listing one at a time. */
  @FunctionalInterface
  public interface ItemSource {
    void forEachItem(ApiClient.ItemConsumer consumer) throws IOException;
  }

  private final PrintWriter standardOutput;
  private final PrintWriter standardError;
  private final boolean json;

  public Output(PrintWriter standardOutput, PrintWriter standardError, boolean json) {
    this.standardOutput = standardOutput;
    this.standardError = standardError;
    this.json = json;
  }

  public boolean isJson() {
    return json;
  }

  public void printJson(Object value) throws IOException {
    printLine(MAPPER.writeValueAsString(value));
  }

  public void printLine(String text) {
    standardOutput.println(text);
    standardOutput.flush();
  }

  /** Throws if a write to stdout has failed, which its print streams otherwise hide. */
  public void checkWritten() throws IOException {
    if (standardOutput.checkError() || System.out.checkError()) {
      throw new IOException("cannot write to stdout");
    }
  }

  /** Prints one line that may contain users' text. */
  public void printText(String text) {
    printLine(FieldFormats.replaceControlCharacters(text));
  }

  /** Prints one line on stderr, in both output formats. */
  public void printNotice(String text) {
    standardError.println(FieldFormats.replaceControlCharacters(text));
    standardError.flush();
  }

  /** Prints {@code value} as JSON, or else {@code summary}. */
  public void printResult(Object value, String summary) throws IOException {
    if (json) {
      printJson(value);
    } else {
      printLine(summary);
    }
  }

  /** Prints {@code value} as JSON, or else one line per field and a table per array of objects. */
  public void printDetails(Object value) throws IOException {
    if (json) {
      printJson(value);
      return;
    }
    JsonNode object = MAPPER.valueToTree(value);
    int labelWidth =
        object
                .propertyStream()
                .mapToInt(field -> FieldFormats.formatLabel(field.getKey()).length())
                .max()
                .orElse(0)
            + 1;
    Map<String, JsonNode> tables = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String label = FieldFormats.formatLabel(field.getKey()) + ":";
      if (field.getValue().path(0).isObject()) {
        tables.put(label, field.getValue());
      } else {
        printLine(
            label
                + " ".repeat(labelWidth - label.length() + 1)
                + FieldFormats.formatValue(field.getKey(), field.getValue()));
      }
    }
    tables.forEach(
        (label, rows) -> {
          printLine("\n" + label);
          TablePrinter table =
              new TablePrinter(standardOutput, ImmutableList.copyOf(rows.path(0).fieldNames()));
          rows.forEach(table::addRow);
          table.flush();
        });
  }

  /**
   * Streams a JSON array, or else a table of {@code fields}. A failure leaves the array
   * unterminated.
   */
  public void printList(ItemSource source, String... fields) throws IOException {
    if (json) {
      SequenceWriter array = MAPPER.writer().writeValuesAsArray(standardOutput);
      source.forEachItem(array::write);
      array.close();
      printLine("");
    } else {
      TablePrinter table = new TablePrinter(standardOutput, List.of(fields));
      source.forEachItem(table::addRow);
      table.flush();
    }
  }

  /** Prints records as a JSON array, or else as a table of {@code fields}. */
  public void printList(List<?> items, String... fields) throws IOException {
    printList(
        consumer -> {
          for (Object item : items) {
            consumer.accept(MAPPER.valueToTree(item));
          }
        },
        fields);
  }

  /** Starts a progress bar, which is visible only on a terminal and without {@code --json}. */
  public ProgressBar startProgress() {
    return new ProgressBar(
        standardError,
        !json && Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent());
  }
}
