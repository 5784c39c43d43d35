package dev.mover.gateway.api.sweep;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Durability;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.cluster.PlacementAudit;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.RunSweepRequest;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweepRecord;
import dev.mover.rpc.service.CoordinatorMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sweeps, their history, the audit of leftover data and the event log. */
public final class SweepRoutes {
  private static final Duration SWEEP_TIMEOUT = Duration.ofHours(12);
  private static final int MAX_VIOLATION_COUNT = 10_000;

  record EventView(
      long sequence,
      long occurredAtMillis,
      String actor,
      String action,
      String subject,
      String detail) {
    static EventView from(AuditEvent event) {
      return new EventView(
          event.getSequence(),
          event.getTimeMillis(),
          event.getActor(),
          event.getAction(),
          event.getSubject(),
          event.getDetail());
    }
  }

  private final DirectoryClient directory;
  private final AuditRecorder audit;
  private final Coordinators coordinators;

  public SweepRoutes(DirectoryClient directory, AuditRecorder audit, Coordinators coordinators) {
    this.audit = audit;
    this.directory = directory;
    this.coordinators = coordinators;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forPost("/sweeps", this::requestSweep, "dryRun"),
        ApiRoute.forGet("/sweeps", this::listSweeps, "limit", "cursor"),
        ApiRoute.forGet("/audit", _ -> runAudit()),
        ApiRoute.forGet("/events", this::listEvents, "limit", "cursor"));
  }

  private AuditView runAudit() throws IOException {
    SweepView sweep = runSweep(/* dryRun= */ true);
    ClusterView cluster = directory.getClusterView();
    return AuditView.from(
        sweep,
        cluster,
        new PlacementAudit(directory, cluster, MAX_VIOLATION_COUNT).listViolations(),
        DirectoryCalls.listUncheckedNamespaces(directory, cluster));
  }

  private SweepView requestSweep(ApiRequest request) throws IOException {
    return request.parameters().getBooleanOrDefault("dryRun", false)
        ? runSweep(/* dryRun= */ true)
        : audit.runRecorded(
            request,
            AuditRecorder.createEvent("sweep.run", "", ""),
            Durability.REQUIRED,
            () -> runSweep(/* dryRun= */ false));
  }

  private SweepView runSweep(boolean dryRun) throws IOException {
    RunSweepRequest sweep = RunSweepRequest.newBuilder().setDryRun(dryRun).build();
    return SweepView.from(coordinators.callAny(CoordinatorMethods.RUN_SWEEP, sweep, SWEEP_TIMEOUT));
  }

  private Page<SweepView> listSweeps(ApiRequest request) throws IOException {
    DirectoryPage page =
        directory.query(request.createPageQuery().setTable(DirectoryQuery.Table.SWEEPS).build());
    List<SweepView> sweeps = new ArrayList<>();
    for (SweepRecord sweep : page.getSweepsList()) {
      sweeps.add(SweepView.from(RunSweepResponse.parseFrom(sweep.getReport())));
    }
    return Page.of(sweeps.stream(), page);
  }

  private Page<EventView> listEvents(ApiRequest request) throws IOException {
    DirectoryPage page =
        directory.query(request.createPageQuery().setTable(DirectoryQuery.Table.EVENTS).build());
    return Page.of(page.getEventsList().stream().map(EventView::from), page);
  }
}
