package dev.mover.gateway.api.divergence;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.resource.ResourceCreator;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.rpc.client.RpcCall;
import dev.mover.runtime.RandomIds;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.VolumeGeometry;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Saves each distinct modified replica as a new volume. The name is random, so a repeated attempt
 * never overwrites a volume that someone has begun to use.
 */
final class VolumeRecovery implements ReplicaRecovery {
  private final DivergedCopy copy;
  private final Router router;
  private final ResourceCreator creator;
  private final ApiRequest request;
  private final Map<ByteString, String> namesByFingerprint = new HashMap<>();

  VolumeRecovery(DivergedCopy copy, Router router, ResourceCreator creator, ApiRequest request) {
    this.copy = copy;
    this.router = router;
    this.creator = creator;
    this.request = request;
  }

  @Override
  public String describeBaseline() {
    return "each replica's chunk hashes";
  }

  @Override
  public void compareReplica(ReplicaReport replica, DiffView.Builder diff) throws IOException {
    if (copy.matchesSeal(replica)) {
      return;
    }
    copy.listEntries(
        replica,
        entry -> {
          if (entry.getProblem().isEmpty()) {
            diff.addRange(
                new DiffView.RangeView(
                    replica.getNodeId(), entry.getOffsetBytes(), entry.getLengthBytes()));
          } else {
            diff.addProblem(replica, entry.getProblem());
          }
        });
  }

  @Override
  public Optional<SavedView> saveReplica(ReplicaReport replica) throws IOException {
    if (!copy.matchesSeal(replica) && !namesByFingerprint.containsKey(replica.getFingerprint())) {
      try (RpcCall<Empty> export = copy.openExport(replica)) {
        DataInputStream image = new DataInputStream(export.getResponseBody());
        long sizeBytes = image.readLong();
        if (sizeBytes > 0) {
          namesByFingerprint.put(replica.getFingerprint(), saveImage(image, sizeBytes));
        }
      }
    }
    return Optional.ofNullable(namesByFingerprint.get(replica.getFingerprint()))
        .map(name -> new SavedView(replica.getNodeId(), name));
  }

  private String saveImage(DataInputStream image, long sizeBytes) throws IOException {
    ResourceRecord volume = createVolume(sizeBytes);
    try {
      writeImage(image, volume.getId());
      return volume.getName();
    } catch (IOException e) {
      throw HttpError.unavailable(
          "volume "
              + volume.getName()
              + " is incomplete, so the old copy is kept; close that volume and retry: "
              + e.getMessage());
    }
  }

  private ResourceRecord createVolume(long sizeBytes) throws IOException {
    if (sizeBytes > VolumeGeometry.MAX_SIZE_BYTES) {
      throw HttpError.refused(
          "the image has " + sizeBytes + " bytes, which exceeds the largest volume");
    }
    String resourceId = RandomIds.generateId();
    String suffix = "-diverged-" + resourceId.substring(0, 8);
    DirectoryCommand.ReserveName reservation =
        DirectoryCommand.ReserveName.newBuilder()
            .setResourceId(resourceId)
            .setName(
                Ascii.truncate(
                        copy.move().getResourceName(),
                        ResourceNames.MAX_LENGTH - suffix.length(),
                        "")
                    + suffix)
            .setSpec(copy.move().getSpec().toBuilder().setVolumeSizeBytes(sizeBytes))
            .build();
    return creator.createResources(request, List.of(reservation)).getFirst().getResourceOrThrow();
  }

  private void writeImage(DataInputStream image, String resourceId) throws IOException {
    WriterFence attachment =
        router
            .updateAttributes(
                resourceId, WriteRequest.Operation.ATTACH, WriterFence.getDefaultInstance())
            .getFence();
    WriterFence session =
        router
            .updateAttributes(resourceId, WriteRequest.Operation.OPEN_SESSION, attachment)
            .getFence();
    for (long offset; (offset = image.readLong()) >= 0; ) {
      byte[] data = new byte[image.readInt()];
      image.readFully(data);
      List<BlockWrite> batch = List.of(BlockWrite.ofData(offset, ByteString.copyFrom(data)));
      router.write(resourceId, session, output -> BlockWrite.writeBatch(batch, output));
    }
  }
}
