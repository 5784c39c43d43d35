package dev.mover.faults.simulator;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The log entries and faults of one run, in order. */
final class Trace {
  private record Event(long timeMillis, String node, String kind, Object detail) {}

  private final List<Event> events = new ArrayList<>();

  void addEvent(long timeMillis, String node, String kind, Object detail) {
    events.add(new Event(timeMillis, node, kind, detail));
  }

  int getEventCount() {
    return events.size();
  }

  Map<String, Long> countByKind(int firstIndex) {
    return events.stream()
        .skip(firstIndex)
        .collect(Collectors.groupingBy(Event::kind, Collectors.counting()));
  }

  List<String> formatLines() {
    return events.stream()
        .map(
            event ->
                "%7d %-13s %-24s %s"
                    .formatted(
                        event.timeMillis(),
                        event.node(),
                        event.kind(),
                        formatValue(event.detail())))
        .toList();
  }

  static String formatValue(Object value) {
    return value instanceof MessageOrBuilder message
        ? TextFormat.printer().emittingSingleLine(true).printToString(message)
        : value.toString();
  }
}
