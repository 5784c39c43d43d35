package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditRecorder.Durability;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ResourceKind;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.util.List;

/** Grows a volume by a versioned write, and then updates the directory's listing. */
public record ResizeRoutes(
    DirectoryClient directory,
    Topology topology,
    AuditRecorder audit,
    Authorizer authorizer,
    Router router) {

  public List<ApiRoute> getRoutes() {
    return List.of(ApiRoute.forPost("/volumes/resize", this::resizeVolume, "name", "sizeBytes"));
  }

  private ResourceView resizeVolume(ApiRequest request) throws IOException {
    long sizeBytes = CreateRoutes.parseVolumeSize(request.parameters());
    UpgradeCheck.checkAllNodesUpgraded(topology, "a resize");
    Deadline deadline = router.createHoldDeadline();
    String name = request.parameters().getString("name");
    CopyRecord copy =
        authorizer.callByName(
            request.claims(),
            ResourceKind.VOLUME,
            name,
            volume ->
                audit.runRecorded(
                    request,
                    AuditRecorder.createEvent(
                        "volume.resize", volume.getName(), "to " + sizeBytes + " bytes"),
                    volume.getRoute().getNamespace(),
                    Durability.REQUIRED,
                    () -> router.withDeadline(deadline).resizeVolume(volume, sizeBytes)));
    DirectoryCommand.Builder hint = request.createCommand();
    hint.getSetVolumeSizeBuilder()
        .setResourceId(copy.getId().getResourceId())
        .setSizeBytes(sizeBytes);
    try {
      return ResourceView.from(
          DirectoryCalls.executeOrThrow(directory.withDeadline(deadline), hint).getResource());
    } catch (IOException e) {
      throw ResourceWriteRoutes.createUnrecordedError("volume.resize", name, e);
    }
  }
}
