package dev.mover.gateway.ssh;

import com.google.common.io.Closer;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.smarthttp.GitOperations;
import dev.mover.gateway.smarthttp.GitOperations.RetainedBytes;
import dev.mover.git.wire.PacketLines;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRoute;
import dev.mover.runtime.memory.MemoryReservation;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * Git's protocol on a pair of streams, as a series of stateless requests. The name is resolved for
 * the advertisement, and the later requests go to that repository or fail.
 */
final class GitSession {
  private final Authorizer authorizer;
  private final GitOperations operations;
  private final GitOperations.Caller caller;
  private final ClientInput input;

  /** Unbuffered, since storage's responses contain keepalives. */
  private final OutputStream output;

  /** Collects the lines that the gateway writes one by one. */
  private final OutputStream lines;

  GitSession(
      Authorizer authorizer,
      GitOperations operations,
      GitOperations.Caller caller,
      InputStream input,
      OutputStream output) {
    this.authorizer = authorizer;
    this.operations = operations;
    this.caller = caller;
    this.input = new ClientInput(input);
    this.output = output;
    this.lines = new BufferedOutputStream(output);
  }

  void serveReceivePack(String name) throws IOException {
    try (Closer pushes = Closer.create()) {
      ResourceRoute repository =
          advertise(
              name,
              route -> {
                pushes.register(operations.beginPush(route));
                operations.advertiseReceivePack(caller, route, createAdvertisementFilter());
                return route;
              });
      if (input.awaitRequest()) {
        operations.servePush(caller, repository, new PushStream(input), lines);
        lines.flush();
      }
    }
  }

  void serveUploadPack(String name, int protocolVersion) throws IOException {
    ResourceRoute repository =
        advertise(
            name,
            route -> {
              operations.advertiseUploadPack(
                  caller,
                  route,
                  protocolVersion,
                  protocolVersion == 2 ? output : createAdvertisementFilter());
              return route;
            });
    if (protocolVersion == 2) {
      while (input.awaitRequest()) {
        operations.serveUploadPack(
            caller, repository, protocolVersion, new SectionStream(input, _ -> {}), output);
      }
    } else if (input.awaitRequest()) {
      serveVersion0Fetch(repository);
    }
  }

  private void serveVersion0Fetch(ResourceRoute repository) throws IOException {
    try (MemoryReservation memory = operations.getMemoryAccount(repository).tryReserve(0)) {
      if (memory == null) {
        throw HttpError.unavailable("the gateway has no memory for the negotiation, please retry");
      }
      StatefulFetch fetch =
          new StatefulFetch(
              input,
              lines,
              (request, response) ->
                  operations.serveUploadPack(caller, repository, 0, request, response),
              memory);
      try (RetainedBytes wants = operations.retainBytes(caller, repository, fetch.openWants())) {
        fetch.serveFetch(wants);
      }
    }
  }

  private ResourceRoute advertise(String name, Authorizer.ResourceCall<ResourceRoute> call)
      throws IOException {
    return authorizer.callByName(caller.getClaims(), ResourceKind.REPOSITORY, name, call);
  }

  /** Removes what belongs to smart HTTP: the service line, its flush and the capability no-done. */
  private OutputStream createAdvertisementFilter() {
    return new LineFilter(
        lines,
        line -> {
          int separator = line == null ? -1 : line.indexOf('\0');
          if (line == null || separator < 0) {
            return true;
          }
          PacketLines.writeLine(lines, line.replace(" no-done ", " "));
          return false;
        });
  }
}
