package dev.mover.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The web console's static files. They hold no cluster data: the page asks for an admin token and
 * sends it to the API.
 */
public final class ConsoleService implements HttpService {
  /** Trusted Types with no policy makes the browser refuse to parse any string as markup. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private record StaticFile(String contentType, String text) {}

  private final Map<String, StaticFile> filesByPath = new HashMap<>();

  public ConsoleService() throws IOException {
    for (String path : List.of("/", "/console", "/console/")) {
      loadFile(path, "index.html", "text/html");
    }
    loadFile("/console/console.css", "console.css", "text/css");
    for (String name :
        List.of(
            "main.js",
            "api.js",
            "poller.js",
            "panels.js",
            "drain-views.js",
            "resource-views.js",
            "views.js",
            "charts.js",
            "dom.js",
            "format.js",
            "series.js")) {
      loadFile("/console/" + name, name, "text/javascript");
    }
  }

  @Override
  public boolean matchesRequest(Exchange exchange) {
    return exchange.getMethod().equals("GET") && filesByPath.containsKey(exchange.getPath());
  }

  @Override
  public void serveRequest(Exchange exchange) throws IOException {
    StaticFile file = Objects.requireNonNull(filesByPath.get(exchange.getPath()));
    exchange.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    exchange.setContentType(file.contentType());
    exchange.finishResponse(file.text().getBytes(UTF_8));
  }

  private void loadFile(String path, String name, String mediaType) throws IOException {
    String text =
        Resources.toString(Resources.getResource(ConsoleService.class, "/console/" + name), UTF_8);
    filesByPath.put(path, new StaticFile(mediaType + "; charset=utf-8", text));
  }
}
