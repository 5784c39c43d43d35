package dev.mover.gateway.metrics;

import java.io.IOException;

/** A source of metrics in the Prometheus text format. */
@FunctionalInterface
public interface Scraper {
  String scrapeMetrics() throws IOException;
}
