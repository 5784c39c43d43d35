package dev.mover.gateway.smarthttp;

import com.google.protobuf.ByteString;
import dev.mover.gateway.auth.Claims;
import dev.mover.gateway.http.Exchange;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.MetadataQuery;
import dev.mover.git.proto.MetadataResponse;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.wire.GitRequests;
import dev.mover.git.wire.ImportRequest;
import dev.mover.git.wire.PushReport;
import dev.mover.git.wire.PushRequest;
import dev.mover.protocol.Attributes;
import dev.mover.protocol.RefSet;
import dev.mover.protocol.ResourceRoute;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.storage.spi.AccessException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/**
 * Serves the conditional writes of {@code repo import}. A rejected ref update appears in a push's
 * status report, and every other failure is an HTTP error.
 */
record ImportHandler(Router router, SpoolFactory spools, PushHandler pushes) {
  void serveRecord(Exchange exchange, ResourceRoute repository) throws IOException {
    exchange.setContentType("application/x-protobuf");
    Attributes attributes = router.readAttributes(repository, GitRequests.encodeGetHead());
    RefSet.Builder changedRefs = attributes.getClientChangedRefs().toBuilder();
    if (attributes.hasLastImport() && pushes.getAdmission().authors().isUpgraded().getAsBoolean()) {
      changedRefs.mergeFrom(readClientChanges(repository));
    }
    exchange.finishResponse(
        attributes.getLastImport().toBuilder()
            .setClientChangedRefs(changedRefs)
            .build()
            .toByteArray());
  }

  /** Returns the encoded {@link RefSet} of the changes that the reflog records. */
  private ByteString readClientChanges(ResourceRoute repository) throws IOException {
    MetadataQuery query = MetadataQuery.newBuilder().setListsClientChanges(true).build();
    try (InputStream response =
        router.readRepository(
            repository, GitRequests.encodeMetadataQuery(query, /* showsHiddenRefs= */ false))) {
      return MetadataResponse.parseFrom(response).getClientChangedRefs();
    }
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
      boolean isRestore =
          claims.isAdmin() && exchange.getHeader(ImportRequest.RESTORE_HEADER_NAME) != null;
      Author author =
          pushes.getAdmission().admitImport(repository, claims, push).toBuilder()
              .setSkipsPolicy(isRestore)
              .build();
      ByteString outcome = commitWrite(repository, author, request, spool);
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

  private ByteString commitWrite(
      ResourceRoute repository, Author author, ImportRequest request, Spool spool)
      throws IOException {
    try {
      return router.writeImport(
          repository,
          request.condition(),
          GitRequests.encodeImport(author, request.header(), spool),
          RepositoryWriter.computeTransferAllowance(spool.getSizeBytes()));
    } catch (AccessException e) {
      if (e.getReason() == FailureReason.FENCED) {
        throw HttpError.refused(
            "another import has written to the repository, or a client has changed one of the refs; repeat the command");
      }
      throw e;
    }
  }
}
