package dev.mover.bench.plot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.mover.bench.load.OperationKind;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;

class LatencyPlotTest {
  private final LatencySeries series = new LatencySeries(Duration.ofHours(1));

  @Test
  void pushesAreGroupedByIntendedStartAndTheWarmupIsOmitted() {
    recordOperation(OperationKind.PUSH, 0, 5000);
    series.startRecording();
    recordOperation(OperationKind.PUSH, -30, 5000);
    recordOperation(OperationKind.FETCH, 30, 5000);
    recordOperation(OperationKind.PUSH, 30, 10);
    recordOperation(OperationKind.PUSH, 150, 900);

    List<LatencySeries.Point> points = series.computePoints();

    assertThat(points)
        .extracting(LatencySeries.Point::offsetSeconds)
        .containsExactly(1800.0, 9000.0);
    assertThat(points.getFirst().maxMillis()).isCloseTo(10, withinPercentage(1));
  }

  @Test
  void thePlotIsWellFormedAndHasEachCurveAndEvent() throws Exception {
    series.startRecording();
    recordOperation(OperationKind.PUSH, 0, 2500);
    series.addEvent("SIGKILL <leader>");

    Document svg =
        DocumentBuilderFactory.newDefaultInstance()
            .newDocumentBuilder()
            .parse(
                new ByteArrayInputStream(
                    LatencyPlot.renderSvg(series, 100).getBytes(StandardCharsets.UTF_8)));

    assertThat(svg.getElementsByTagName("polyline").getLength()).isEqualTo(3);
    assertThat(svg.getDocumentElement().getTextContent()).contains("SIGKILL <leader>", "10000 ms");
  }

  private void recordOperation(OperationKind kind, int offsetMinutes, int latencyMillis) {
    series.recordSuccess(
        Set.of(kind),
        System.nanoTime() + Duration.ofMinutes(offsetMinutes).toNanos(),
        Duration.ofMillis(latencyMillis).toNanos());
  }
}
