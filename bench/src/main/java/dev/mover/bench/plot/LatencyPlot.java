package dev.mover.bench.plot;

import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import dev.mover.bench.plot.LatencySeries.Event;
import dev.mover.bench.plot.LatencySeries.Point;
import dev.mover.runtime.text.Durations;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Renders a latency series as an SVG line chart with a logarithmic latency axis. */
public final class LatencyPlot {
  private static final int WIDTH = 900;
  private static final int HEIGHT = 440;
  private static final int LEFT = 70;
  private static final int RIGHT = 880;
  private static final int TOP = 100;
  private static final int BOTTOM = 395;
  private static final int MAX_LABELED_EVENT_COUNT = 25;
  private static final int LABEL_ROW_COUNT = 4;
  private static final int LABEL_ROW_HEIGHT = 15;
  private static final int CHARACTER_WIDTH = 7;
  private static final int MAX_TIME_TICK_COUNT = 12;
  private static final String GRID_STYLE = "stroke='#ddd'";
  private static final String EVENT_STYLE = "stroke='#666' stroke-dasharray='4 3'";

  private record Curve(String name, String color, ToDoubleFunction<Point> latencyMillis) {}

  private static final List<Curve> CURVES =
      List.of(
          new Curve("max", "#d55e00", Point::maxMillis),
          new Curve("p99", "#0072b2", Point::p99Millis),
          new Curve("p50", "#009e73", Point::p50Millis));

  private final StringBuilder svg = new StringBuilder();
  private final List<Point> points;
  private final List<Event> events;
  private final double endSeconds;
  private final int minExponent;
  private final int maxExponent;

  private LatencyPlot(LatencySeries series) {
    points = series.computePoints();
    events = series.getEvents();
    endSeconds =
        Math.max(
            points.stream().mapToDouble(Point::offsetSeconds).max().orElse(1),
            events.stream().mapToDouble(Event::offsetSeconds).max().orElse(1));
    minExponent =
        (int)
            Math.floor(
                Math.log10(points.stream().mapToDouble(Point::p50Millis).reduce(1, Math::min)));
    maxExponent =
        (int)
            Math.ceil(
                Math.log10(points.stream().mapToDouble(Point::maxMillis).reduce(100, Math::max)));
  }

  public static String renderSvg(LatencySeries series, double pushRate) {
    LatencyPlot plot = new LatencyPlot(series);
    plot.addElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' viewBox='0 0 %1$d %2$d' font-family='sans-serif' font-size='12'>",
        WIDTH, HEIGHT);
    plot.addElement("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
    plot.addElement(
        "<text x='%d' y='22' font-size='15'>Push latency at %,.0f pushes/s, per %s of start times</text>",
        LEFT, pushRate, Durations.format(series.getInterval()));
    plot.addAxes();
    plot.addEvents();
    CURVES.forEach(plot::addCurve);
    return plot.svg + "</svg>\n";
  }

  private void addAxes() {
    for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
      double y = computeY(Math.pow(10, exponent));
      addLine(LEFT, y, RIGHT, y, GRID_STYLE);
      addText(
          LEFT - 6,
          y + 4,
          "end",
          BigDecimal.ONE.scaleByPowerOfTen(exponent).toPlainString() + " ms");
    }
    int stepSeconds =
        IntStream.of(1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800)
            .filter(step -> endSeconds / step <= MAX_TIME_TICK_COUNT)
            .findFirst()
            .orElse(3600 * (int) Math.ceil(endSeconds / 3600 / MAX_TIME_TICK_COUNT));
    for (int seconds = 0; seconds <= endSeconds; seconds += stepSeconds) {
      addLine(computeX(seconds), BOTTOM, computeX(seconds), BOTTOM + 5, GRID_STYLE);
      addText(computeX(seconds), BOTTOM + 20, "middle", seconds + " s");
    }
  }

  /**
   * Each label takes the first row in which it overlaps no other, and is omitted if there is none.
   */
  private void addEvents() {
    if (events.size() > MAX_LABELED_EVENT_COUNT) {
      events.forEach(
          event ->
              addLine(
                  computeX(event.offsetSeconds()),
                  TOP - 10,
                  computeX(event.offsetSeconds()),
                  TOP,
                  EVENT_STYLE));
      addText(
          LEFT,
          TOP - LABEL_ROW_HEIGHT,
          "start",
          "%s, and %d later events".formatted(events.getFirst().label(), events.size() - 1));
      return;
    }
    double[] rowEnds = new double[LABEL_ROW_COUNT];
    for (Event event : events) {
      double x = computeX(event.offsetSeconds());
      int labelWidth = CHARACTER_WIDTH * (event.label().length() + 2);
      boolean fitsRight = x + labelWidth < WIDTH;
      double labelStart = fitsRight ? x : x - labelWidth;
      addLine(x, TOP, x, BOTTOM, EVENT_STYLE);
      for (int row = 0; row < LABEL_ROW_COUNT; row++) {
        if (rowEnds[row] < labelStart) {
          rowEnds[row] = labelStart + labelWidth;
          int y = TOP - 4 - row * LABEL_ROW_HEIGHT;
          addElement("<path d='M%.1f %d l-4 -8 h8 z' fill='#666'/>", x, y);
          addText(fitsRight ? x + 7 : x - 7, y, fitsRight ? "start" : "end", event.label());
          break;
        }
      }
    }
  }

  private void addCurve(Curve curve) {
    String coordinates =
        points.stream()
            .map(
                point ->
                    String.format(
                        Locale.ROOT,
                        "%.1f,%.1f",
                        computeX(point.offsetSeconds()),
                        computeY(curve.latencyMillis().applyAsDouble(point))))
            .collect(Collectors.joining(" "));
    String style =
        "stroke='%s' stroke-width='1.5' stroke-linejoin='round'".formatted(curve.color());
    addElement("<polyline fill='none' %s points='%s'/>", style, coordinates);
    int legendX = RIGHT - 50 - 70 * CURVES.indexOf(curve);
    addLine(legendX, 18, legendX + 20, 18, style);
    addText(legendX + 25, 22, "start", curve.name());
  }

  private double computeX(double offsetSeconds) {
    return LEFT + (RIGHT - LEFT) * offsetSeconds / endSeconds;
  }

  private double computeY(double latencyMillis) {
    return BOTTOM
        - (BOTTOM - TOP) * (Math.log10(latencyMillis) - minExponent) / (maxExponent - minExponent);
  }

  private void addLine(double x1, double y1, double x2, double y2, String style) {
    addElement("<line x1='%.1f' y1='%.1f' x2='%.1f' y2='%.1f' %s/>", x1, y1, x2, y2, style);
  }

  private void addText(double x, double y, String anchor, String text) {
    addElement(
        "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>",
        x, y, anchor, XmlEscapers.xmlContentEscaper().escape(text));
  }

  @FormatMethod
  private void addElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
