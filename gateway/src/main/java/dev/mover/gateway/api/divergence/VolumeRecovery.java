package dev.mover.gateway.api.divergence;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.resource.ResourceCreator;
import dev.mover.gateway.http.HttpError;
import dev.mover.gateway.routing.Router;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.ReplicaReport;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.ResourceSpec;
import dev.mover.protocol.WriteRequest;
import dev.mover.protocol.WriterFence;
import dev.mover.protocol.directory.ResourceNames;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.routing.FailureReason;
import dev.mover.rpc.client.RpcCall;
import dev.mover.runtime.RandomIds;
import dev.mover.storage.spi.AccessException;
import dev.mover.volume.BlockWrite;
import dev.mover.volume.VolumeGeometry;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Saves each distinct modified replica as a volume, whose name follows from the replica's content.
 * A repeated attempt writes the same volume again, unless someone has attached or closed it.
 */
final class VolumeRecovery implements ReplicaRecovery {
  private static final WriterFence FIRST_ATTACHMENT =
      WriterFence.newBuilder().setAttachment(1).build();

  private record Target(ResourceRecord volume, WriterFence session) {}

  private final DivergedCopy copy;
  private final DirectoryClient directory;
  private final Router router;
  private final ResourceCreator creator;
  private final ApiRequest request;
  private final Map<ByteString, String> namesByFingerprint = new HashMap<>();

  VolumeRecovery(
      DivergedCopy copy,
      DirectoryClient directory,
      Router router,
      ResourceCreator creator,
      ApiRequest request) {
    this.directory = directory;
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
          namesByFingerprint.put(
              replica.getFingerprint(), saveImage(image, openTarget(replica, sizeBytes)));
        }
      }
    }
    return Optional.ofNullable(namesByFingerprint.get(replica.getFingerprint()))
        .map(name -> new SavedView(replica.getNodeId(), name));
  }

  private String saveImage(DataInputStream image, Target target) throws IOException {
    try {
      writeImage(image, target.volume().getId(), target.session());
      return target.volume().getName();
    } catch (IOException e) {
      throw HttpError.unavailable(
          "volume "
              + target.volume().getName()
              + " is incomplete, so the old copy is kept; retry: "
              + e.getMessage());
    }
  }

  private Target openTarget(ReplicaReport replica, long sizeBytes) throws IOException {
    if (sizeBytes > VolumeGeometry.MAX_SIZE_BYTES) {
      throw HttpError.refused(
          "the image has " + sizeBytes + " bytes, which exceeds the largest volume");
    }
    ResourceSpec spec =
        copy.move().getSpec().toBuilder().setVolumeSizeBytes(sizeBytes).clearReadOnly().build();
    for (int nameIndex = 0; ; nameIndex++) {
      String name = computeName(replica, nameIndex);
      ResourceRecord volume = directory.findResourceByName(name).orElse(null);
      if (volume == null) {
        volume = createVolume(name, spec);
      } else if (!volume.getSpec().equals(spec) || !Resources.isLive(volume)) {
        // Only a saved volume shares the secret hash key of the moved one.
        continue;
      }
      try {
        return new Target(
            volume,
            router
                .updateAttributes(
                    volume.getId(), WriteRequest.Operation.OPEN_SESSION, FIRST_ATTACHMENT)
                .getFence());
      } catch (AccessException e) {
        if (e.getReason() != FailureReason.FENCED && e.getReason() != FailureReason.NOT_FOUND) {
          throw e;
        }
      }
    }
  }

  private String computeName(ReplicaReport replica, int nameIndex) {
    String suffix =
        "-diverged-"
            + Hashing.sha256()
                .newHasher()
                .putString(copy.move().getId(), UTF_8)
                .putBytes(replica.getFingerprint().toByteArray())
                .putInt(nameIndex)
                .hash()
                .toString()
                .substring(0, 8);
    return Ascii.truncate(
            copy.move().getResourceName(), ResourceNames.MAX_LENGTH - suffix.length(), "")
        + suffix;
  }

  /** Returns a new volume with {@link #FIRST_ATTACHMENT}. */
  private ResourceRecord createVolume(String name, ResourceSpec spec) throws IOException {
    DirectoryCommand.ReserveName reservation =
        DirectoryCommand.ReserveName.newBuilder()
            .setResourceId(RandomIds.generateId())
            .setName(name)
            .setSpec(spec)
            .build();
    ResourceRecord volume =
        creator.createResources(request, List.of(reservation)).getFirst().getResourceOrThrow();
    var _ =
        router.updateAttributes(
            volume.getId(), WriteRequest.Operation.ATTACH, WriterFence.getDefaultInstance());
    return volume;
  }

  private void writeImage(DataInputStream image, String resourceId, WriterFence session)
      throws IOException {
    for (long offset; (offset = image.readLong()) >= 0; ) {
      byte[] data = new byte[image.readInt()];
      image.readFully(data);
      List<BlockWrite> batch = List.of(BlockWrite.ofData(offset, ByteString.copyFrom(data)));
      router.write(resourceId, session, output -> BlockWrite.writeBatch(batch, output));
    }
  }
}
