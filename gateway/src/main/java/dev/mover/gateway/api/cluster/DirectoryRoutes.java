package dev.mover.gateway.api.cluster;

import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.LongPoll;
import dev.mover.gateway.api.request.Parameters;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.BackupReport;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.RebuildReport;
import dev.mover.protocol.RebuildRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The directory's backup in the namespaces, and its rebuild from them. */
public final class DirectoryRoutes {
  public static final String REBUILD_PATH = "/directory/rebuild";
  private static final Duration CACHE_LOAD_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_LOST_NAMESPACE_COUNT = 1_000;

  /** The numbers are null while the namespace has no leader. */
  record NamespaceBackupView(
      String name,
      @Nullable Integer featureLevel,
      @Nullable Long unnamedCopyCount,
      boolean backupCurrent) {
    static NamespaceBackupView from(BackupReport.Namespace namespace) {
      boolean isKnown = namespace.hasStatus();
      return new NamespaceBackupView(
          namespace.getName(),
          isKnown ? FeatureLevel.fromField(namespace.getStatus().getFeatureLevel()) : null,
          isKnown ? namespace.getStatus().getUnnamedCopyCount() : null,
          namespace.getCurrent());
    }
  }

  /** {@code rebuildable} means that a rebuild would restore every name and revocation. */
  record DirectoryView(
      boolean rebuildable,
      int featureLevel,
      long epochFloor,
      List<NamespaceBackupView> namespaces) {
    static DirectoryView from(BackupReport report) {
      return new DirectoryView(
          report.getNamespacesList().stream()
              .allMatch(
                  entry -> entry.getCurrent() && entry.getStatus().getUnnamedCopyCount() == 0),
          report.getFeatureLevel(),
          report.getEpochFloor(),
          report.getNamespacesList().stream().map(NamespaceBackupView::from).toList());
    }
  }

  record RebuildView(
      boolean dryRun,
      List<String> namespaces,
      List<String> closedNamespaces,
      List<String> pausedDrains,
      long resourceCount,
      long closedCount,
      long unnamedCount,
      long unavailableCount,
      long unfinishedMoveCount,
      long heldMoveCount,
      long leftoverCopyCount,
      long divergedCopyCount,
      long revocationCount,
      long epochFloor) {
    static RebuildView from(RebuildReport report, boolean dryRun) {
      return new RebuildView(
          dryRun,
          report.getNamespacesList(),
          report.getClosedNamespacesList(),
          report.getPausedDrainsList(),
          report.getResourceCount(),
          report.getClosedCount(),
          report.getUnnamedCount(),
          report.getUnavailableCount(),
          report.getUnfinishedMoveCount(),
          report.getHeldMoveCount(),
          report.getLeftoverCopyCount(),
          report.getDivergedCopyCount(),
          report.getRevocationCount(),
          report.getEpochFloor());
    }
  }

  private final DirectoryClient directory;
  private final DirectoryCache cache;

  public DirectoryRoutes(DirectoryClient directory, DirectoryCache cache) {
    this.cache = cache;
    this.directory = directory;
  }

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/directory", request -> DirectoryView.from(directory.describeBackups())),
        ApiRoute.forPost(
            REBUILD_PATH, this::rebuildDirectory, "dryRun", "lostNamespaces", "acceptDataLoss"));
  }

  private RebuildView rebuildDirectory(ApiRequest request) throws IOException {
    Parameters parameters = request.parameters();
    RebuildRequest rebuild =
        RebuildRequest.newBuilder()
            .setDryRun(parameters.getBooleanOrDefault("dryRun", false))
            .addAllLostNamespaces(parameters.getStrings("lostNamespaces", MAX_LOST_NAMESPACE_COUNT))
            .addAllTokenIds(request.claims().issuerIds())
            .addTokenIds(request.claims().tokenId())
            .build();
    if (rebuild.getLostNamespacesCount() > 0
        && !rebuild.getDryRun()
        && !parameters.getBooleanOrDefault("acceptDataLoss", false)) {
      throw HttpError.invalidArgument(
          "a lost namespace never serves again, even if its disks return; confirm with --accept-data-loss (field 'acceptDataLoss')");
    }
    RebuildReport report = directory.rebuildDirectory(rebuild);
    if (!report.getFailure().isEmpty()) {
      throw HttpError.refused("the directory is not rebuilt: " + report.getFailure());
    }
    if (!rebuild.getDryRun()) {
      // A gateway that started during the loss refuses the operator's next request until then.
      var _ = LongPoll.waitUntil(CACHE_LOAD_TIMEOUT, cache::isLoaded, isLoaded -> isLoaded);
    }
    return RebuildView.from(report, rebuild.getDryRun());
  }
}
