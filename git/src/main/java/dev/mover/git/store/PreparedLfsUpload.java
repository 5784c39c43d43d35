package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsCatalog;
import dev.mover.git.lfs.LfsPackWriter;
import dev.mover.git.lfs.LfsSegments;
import dev.mover.git.pack.PackLimits;
import dev.mover.git.pack.receive.PackReceiver;
import dev.mover.git.proto.LfsIndexHead;
import dev.mover.git.proto.LfsObject;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.RefState;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.PayloadFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/**
 * An LFS object that matches its oid. Its pack links to no stored object, so no later change
 * invalidates it. If the object exists, the upload precedes any concurrent removal.
 *
 * @param change has no field if the repository already has the object
 */
record PreparedLfsUpload(RepositoryChange change, List<Payload> payloads)
    implements RepositoryOperation {
  /** Reads the content to its end. */
  static PreparedLfsUpload receive(
      LfsObject declared,
      InputStream content,
      AppliedState.View view,
      LfsCatalog catalog,
      PayloadFiles files)
      throws IOException {
    LfsPackWriter writer = new LfsPackWriter(declared, content);
    LfsIndexHead index = view.state().refState().lfsIndex().parseHead();
    if (catalog.findObject(index, declared.getOid(), view.reader()).isPresent()) {
      writer.verifyContent();
      return new PreparedLfsUpload(RepositoryChange.getDefaultInstance(), List.of());
    }
    PackLimits.checkLimit(
        "the number of LFS objects",
        index.getSegmentCount() * (long) LfsSegments.OBJECTS_PER_SEGMENT
            + index.getNewestObjectsCount()
            + 1,
        LfsCatalog.MAX_OBJECT_COUNT);
    try (PackReceiver temporaryFiles = new PackReceiver(view.reader(), files)) {
      LfsPackWriter.PackedObject packed =
          writer.writePack(temporaryFiles, view.reader().getMemory());
      RepositoryChange.Builder change = RepositoryChange.newBuilder().setLfsObject(packed.object());
      List<Payload> payloads = ChangePacks.addPack(packed.pack(), change, files);
      return new PreparedLfsUpload(change.build(), payloads);
    }
  }

  @Override
  public int getMaxContentBytes() {
    return change.getSerializedSize();
  }

  @Override
  public boolean usesStoredObjects() {
    return false;
  }

  @Override
  public List<Payload> getPayloads() {
    return payloads;
  }

  @Override
  public Result decide(RefState current) {
    if (current.policy().isReadOnly()) {
      return Result.ofRejection(PolicyCheck.READ_ONLY_REASON, current);
    }
    return change.hasLfsObject()
        ? Result.ofChange(change.toBuilder(), current)
        : Result.ofNoChange(ByteString.EMPTY, current);
  }
}
