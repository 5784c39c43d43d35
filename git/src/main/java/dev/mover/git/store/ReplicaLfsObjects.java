package dev.mover.git.store;

import dev.mover.git.lfs.LfsCatalog;
import dev.mover.git.lfs.LfsResponder;
import dev.mover.git.pack.ObjectReader;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.Manifest;
import dev.mover.git.refs.RefTable;
import dev.mover.storage.spi.ResourceAccess.RequestBody;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the flushed LFS objects of a replica's directory without a storage node. */
public final class ReplicaLfsObjects {
  private ReplicaLfsObjects() {}

  /** Returns the content of each object; nothing if {@code directory} is not a replica. */
  public static Map<LfsObject, RequestBody> listObjects(Path directory) throws IOException {
    RepositoryFiles files = new RepositoryFiles(directory);
    Manifest manifest = files.readManifest();
    if (manifest == null) {
      return Map.of();
    }
    RepositoryState state =
        RepositoryState.fromManifest(manifest, RefTable.EMPTY, files.getPacks());
    LfsIndexHead index = state.refState().lfsIndex().parseHead();
    Map<LfsObject, RequestBody> contents = new LinkedHashMap<>();
    try (ObjectReader indexReader = state.openReader()) {
      for (LfsObject object : createResponder(index, indexReader).listAllObjects()) {
        contents.put(
            object.toBuilder().clearContentId().build(),
            output -> {
              try (ObjectReader reader = state.openReader()) {
                createResponder(index, reader).copyContent(object, output);
              }
            });
      }
    }
    return contents;
  }

  private static LfsResponder createResponder(LfsIndexHead index, ObjectReader reader) {
    return new LfsResponder(new LfsCatalog(), index, /* isReadOnly= */ true, reader);
  }
}
