package dev.mover.gateway.metrics;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Gives concurrent requests the result of one scrape, so that only one holds its samples. */
public final class SharedScraper implements Scraper {
  private final Scraper scraper;
  private final AtomicReference<@Nullable CompletableFuture<String>> activeScrape =
      new AtomicReference<>();

  public SharedScraper(Scraper scraper) {
    this.scraper = scraper;
  }

  @Override
  public String scrapeMetrics() throws IOException {
    CompletableFuture<String> result = new CompletableFuture<>();
    CompletableFuture<String> active = activeScrape.compareAndExchange(null, result);
    if (active != null) {
      try {
        return active.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof IOException failure) {
          throw failure;
        }
        throw e;
      }
    }
    try {
      String text = scraper.scrapeMetrics();
      result.complete(text);
      return text;
    } catch (IOException | RuntimeException | Error e) {
      result.completeExceptionally(e);
      throw e;
    } finally {
      activeScrape.set(null);
    }
  }
}
