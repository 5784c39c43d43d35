package dev.mover.gateway.smarthttp;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.util.Optional;

/**
 * Serves the conditional writes of {@code repo import}. A rejected ref update appears in a push's
 * status report, and every other failure is an HTTP error.
 */
record ImportHandler(Router router, SpoolFactory spools, PushHandler pushes) {
  void serveRecord(Exchange exchange, ResourceRoute repository) throws IOException {
    exchange.setContentType("application/x-protobuf");
    Attributes attributes = router.readAttributes(repository, GitRequests.encodeGetHead());
    exchange.finishResponse(
        attributes.getLastImport().toBuilder()
            .setClientChangedRefs(attributes.getClientChangedRefs())
            .build()
            .toByteArray());
  }

  void serveWrite(Exchange exchange, ResourceRoute repository, Claims claims) throws IOException {
    ImportRequest request =
        ImportRequest.parse(
            exchange.getHeader(ImportRequest.HEADER_NAME),
            exchange.getHeader(ImportRequest.RESOLVED_REFS_HEADER_NAME));
    try (Spool spool = spools.createSpool(repository, claims)) {
      Optional<HttpError> refusal = pushes.receiveBody(exchange, spool);
      if (refusal.isPresent()) {
        throw refusal.get();
      }
      if (!request.resourceId().equals(repository.getId())) {
        throw HttpError.refused(
            "the name %s now belongs to another repository".formatted(repository.getName()));
      }
      PushRequest push = PushRequest.parse(spool::openForParsing);
      ByteString outcome = commitWrite(repository, request, spool);
      for (PushOutcome.Rejection rejection : PushOutcome.parseFrom(outcome).getRejectionsList()) {
        if (rejection.getCommandRangesCount() == 0) {
          throw HttpError.refused(rejection.getReason());
        }
      }
      exchange.setContentType(PushHandler.RESULT_TYPE);
      ReportStream report = new ReportStream(exchange);
      PushReport.writeOutcome(push, outcome, report);
      report.finishResponse();
    }
  }

  private ByteString commitWrite(ResourceRoute repository, ImportRequest request, Spool spool)
      throws IOException {
    try {
      return router.writeImport(
          repository,
          request.condition(),
          GitRequests.encodeImport(request.header(), spool),
          PushHandler.computeTransferAllowance(spool.getSizeBytes()));
    } catch (AccessException e) {
      if (e.getReason() == FailureReason.FENCED) {
        throw HttpError.refused(
            "another import has written to the repository, or a client has changed one of the refs; repeat the command");
      }
      throw e;
    }
  }
}
