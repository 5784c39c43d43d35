package dev.mover.faults.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.mover.bench.client.CommitPack;
import dev.mover.bench.client.SmartHttpClient;
import dev.mover.bench.client.SmartHttpClient.RefCommand;
import dev.mover.bench.client.SmartHttpClient.Service;
import dev.mover.volume.nbd.NbdClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A writable copy. Its calls are not recorded, because no write of its own explains its content.
 */
record KeptCopy(ClientContext context, Resource resource) implements ResourceClient {
  static Map<String, String> listRefs(ClientContext context, Resource repository)
      throws IOException {
    Map<String, ObjectId> refs =
        context
            .selectGateway()
            .git()
            .listRefs(
                repository.name(),
                context.selectItem(List.of(Service.values())),
                name -> name.startsWith("refs/"));
    return new TreeMap<>(Maps.transformValues(refs, ObjectId::name));
  }

  static byte[] readBlocks(ClientContext context, Resource volume) throws IOException {
    try (NbdClient client = connect(context, volume, "/volumes/attach-read-only")) {
      return client.read(0, BlockCodec.VOLUME_BYTES);
    }
  }

  @Override
  public Resource getResource() {
    return resource;
  }

  @Override
  public void readData() throws IOException {
    var _ = readFinalContent(Path.of(""));
  }

  @Override
  public void writeData() throws IOException {
    byte[] data = new byte[BlockCodec.BLOCK_BYTES];
    context.random().nextBytes(data);
    if (resource.kind() == Resource.Kind.VOLUME) {
      try (NbdClient client = connect(context, resource, "/volumes/attach")) {
        client.write(0, data);
      }
      return;
    }
    String id = UUID.randomUUID().toString();
    CommitPack commit = CommitPack.create(ObjectId.zeroId(), ObjectId.zeroId(), data, id);
    var _ =
        context
            .selectGateway()
            .git()
            .push(
                resource.name(),
                List.of(new RefCommand("refs/heads/" + id, ObjectId.zeroId(), commit.commitId())),
                new SmartHttpClient.BufferedPack(commit.pack()),
                false);
  }

  @Override
  public void disableLargeWrites() {}

  @Override
  public String readFinalContent(Path scratchDirectory) throws IOException {
    return switch (resource.kind()) {
      case VOLUME -> Hashing.sha256().hashBytes(readBlocks(context, resource)).toString();
      case REPOSITORY ->
          listRefs(context, resource).entrySet().stream()
              .map(ref -> ref.getKey() + " " + ref.getValue())
              .collect(Collectors.joining("\n"));
    };
  }

  @Override
  public String readReplica(Path replicaPath, Path scratchDirectory) throws IOException {
    try (ResourceClient client = ResourceClient.create(context, resource)) {
      return client.readReplica(replicaPath, scratchDirectory).strip();
    }
  }

  @Override
  public void close() {}

  private static NbdClient connect(ClientContext context, Resource volume, String path)
      throws IOException {
    JsonNode export = context.selectGateway().api().post(path, Map.of("name", volume.name()));
    return NbdClient.connect(URI.create(export.path("nbdUri").asText()), context.getTrust());
  }
}
