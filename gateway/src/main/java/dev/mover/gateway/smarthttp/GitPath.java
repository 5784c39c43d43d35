package dev.mover.gateway.smarthttp;

import dev.mover.git.wire.ImportRequest;
import java.util.Optional;

/** The repository name and the endpoint of a smart HTTP request. */
record GitPath(String name, Endpoint endpoint) {
  enum Endpoint {
    ADVERTISEMENT("GET", "/info/refs"),
    UPLOAD_PACK("POST", "/git-upload-pack"),
    RECEIVE_PACK("POST", "/git-receive-pack"),
    IMPORT_RECORD("GET", ImportRequest.PATH_SUFFIX),
    IMPORT("POST", ImportRequest.PATH_SUFFIX);

    private final String method;
    private final String suffix;

    Endpoint(String method, String suffix) {
      this.method = method;
      this.suffix = suffix;
    }

    boolean hasRequestBody() {
      return method.equals("POST");
    }
  }

  private static final String NAME_SUFFIX = ".git";

  static Optional<GitPath> parse(String method, String path) {
    for (Endpoint endpoint : Endpoint.values()) {
      int nameEnd = path.length() - endpoint.suffix.length();
      if (nameEnd > 1 && method.equals(endpoint.method) && path.endsWith(endpoint.suffix)) {
        if (path.startsWith(NAME_SUFFIX, nameEnd - NAME_SUFFIX.length())) {
          nameEnd -= NAME_SUFFIX.length();
        }
        return Optional.of(new GitPath(path.substring(1, nameEnd), endpoint));
      }
    }
    return Optional.empty();
  }
}
