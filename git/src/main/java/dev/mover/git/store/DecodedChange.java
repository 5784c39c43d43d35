package dev.mover.git.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import dev.mover.git.pack.Pack;
import dev.mover.git.pack.PackData;
import dev.mover.git.pack.object.GitObject;
import dev.mover.git.pack.write.PackEncoder;
import dev.mover.git.proto.Head;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.Repack;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.refs.LfsIndex;
import dev.mover.git.refs.RefState;
import dev.mover.git.refs.RefUpdate;
import dev.mover.git.refs.Reflog;
import dev.mover.git.refs.RepositoryPolicy;
import dev.mover.protocol.Change;
import dev.mover.protocol.Payload;
import dev.mover.storage.spi.CorruptCopyException;
import dev.mover.storage.spi.PayloadFiles;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PackedObjectInfo;
import org.jspecify.annotations.Nullable;

/** The parts of a change's body, wherever they are stored. */
final class DecodedChange {
  private final Change change;
  private final PayloadFiles payloads;
  private final RepositoryChange body;

  DecodedChange(Change change, PayloadFiles payloads) throws IOException {
    this.change = change;
    this.payloads = payloads;
    CodedInputStream input = change.getBody().newCodedInput();
    // The record of a payload's pack is retained, so it must not share the body's memory.
    input.enableAliasing(change.getPayloadsCount() == 0);
    this.body = RepositoryChange.parseFrom(input);
    if (!change.getBody().isEmpty()) {
      RepositoryState.checkFormatVersion(body.getFormatVersion(), "a change");
    }
  }

  /** Returns {@link RefUpdateSize#ZERO} unless the updates are large. Holds none in memory. */
  RefUpdateSize measureLargeRefUpdates() throws IOException {
    boolean isInline = body.getRefUpdatesPayload().isEmpty();
    if (isInline && !new RefUpdateSize(0, body.getRefUpdates().size()).isLarge()) {
      return RefUpdateSize.ZERO;
    }
    RefUpdateSize size = RefUpdateSize.ZERO;
    try (InputStream input = openRefUpdates()) {
      for (RefUpdate update; (update = RefUpdate.readFrom(input)) != null; ) {
        size = size.plus(new RefUpdateSize(1, update.getEncodedBytes()));
      }
    }
    return size;
  }

  List<RefUpdate> readRefUpdates() throws IOException {
    try (InputStream input = openRefUpdates()) {
      BitSet skipped = BitSet.valueOf(body.getSkippedUpdates().asReadOnlyByteBuffer());
      return PreparedPush.removeSkipped(RefUpdate.readAll(input), skipped);
    }
  }

  private InputStream openRefUpdates() throws IOException {
    if (body.getRefUpdatesPayload().isEmpty()) {
      return body.getRefUpdates().newInput();
    }
    return openPayload(payloads, getPayload(body.getRefUpdatesPayload()));
  }

  /** The digest is derived from ref updates, so no later verification would detect their damage. */
  static InputStream openPayload(PayloadFiles files, Payload payload) throws IOException {
    Path file = files.getPath(payload);
    if (MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt() != payload.getCrc32C()) {
      throw new CorruptCopyException("payload " + payload.getId() + " does not match its checksum");
    }
    return new BufferedInputStream(Files.newInputStream(file));
  }

  boolean isValidated() {
    return ConnectivityProof.isValidatedChange(change.getBody());
  }

  RefState applyHead(RefState state) {
    Head head = body.getHead();
    return body.hasHead()
        ? state.withHead(head.getTarget().toString(ISO_8859_1), head.getExplicit())
        : state;
  }

  /** Returns {@code state} with the change's metadata, whose git objects go to {@code packs}. */
  RefState applyMetadata(RefState state, List<RefUpdate> updates, List<Pack> packs)
      throws IOException {
    Reflog.BlobWriter blobs =
        (id, content) -> packs.add(createPack(id, new GitObject(OBJ_BLOB, content)));
    Reflog reflog = state.reflog();
    for (ReflogRecord record : body.getRestoredRecordsList()) {
      reflog =
          reflog.withRecord(
              setVersion(record), RefUpdate.readAll(record.getRefUpdates().newInput()), blobs);
    }
    if (body.hasReflogRecord()) {
      reflog = reflog.withRecord(setVersion(body.getReflogRecord()), updates, blobs);
    }
    RefState next = state.withReflog(reflog);
    if (body.hasLfsObject()) {
      next =
          next.withLfsIndex(
              state
                  .lfsIndex()
                  .withObject(
                      body.getLfsObject(), (id, object) -> packs.add(createPack(id, object))));
    }
    if (!body.getLfsIndex().isEmpty()) {
      // The state outlives the body, whose memory it must not share.
      next =
          next.withLfsIndex(
              LfsIndex.fromBytes(ByteString.copyFrom(body.getLfsIndex().asReadOnlyByteBuffer())));
    }
    return body.hasPolicy() ? next.withPolicy(RepositoryPolicy.fromBytes(body.getPolicy())) : next;
  }

  private ReflogRecord setVersion(ReflogRecord record) {
    return record.toBuilder().setVersion(change.getReceipt().getVersion()).build();
  }

  private static Pack createPack(ObjectId id, GitObject object) throws IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream(object.content().length);
    try (PackEncoder encoder = new PackEncoder(data, 0)) {
      encoder.write(PackEncoder.encodePackHeader(1));
      encoder.writeWholeObject(object);
    }
    data.write(Constants.newMessageDigest().digest(data.toByteArray()));

    PackedObjectInfo entry = new PackedObjectInfo(id);
    entry.setOffset(PackData.HEADER_BYTES);
    return Pack.withCompactIndex(
        data.toByteArray(), PackEncoder.encodeCompactIndex(Arrays.asList(entry)));
  }

  /** Returns a new list with the pushed pack, if the body has it. */
  List<Pack> listInlinePacks() {
    List<Pack> packs = new ArrayList<>(1);
    if (!body.getPack().isEmpty()) {
      packs.add(
          Pack.withCompactIndex(
              body.getPack().toByteArray(), body.getCompactIndex().toByteArray()));
    }
    return packs;
  }

  @Nullable StoredPack linkPayloadPack(PackDirectory directory) throws IOException {
    if (!body.hasPayloadPack()) {
      return null;
    }
    return directory.linkPack(
        body.getPayloadPack(),
        payloads.getPath(getPayload(body.getPackPayload())),
        payloads.getPath(getPayload(body.getIndexPayload())));
  }

  @Nullable Repack findRepack() {
    return body.hasRepack() ? body.getRepack() : null;
  }

  /** Links the packs of a {@link Repack}. */
  List<StoredPack> linkNewPacks(PackDirectory directory) throws IOException {
    List<StoredPack> packs = new ArrayList<>();
    for (Repack.PayloadPack pack : body.getRepack().getPacksList()) {
      packs.add(
          directory.linkPack(
              pack.getRecord(),
              payloads.getPath(getPayload(pack.getDataPayload())),
              payloads.getPath(getPayload(pack.getIndexPayload()))));
    }
    return packs;
  }

  private Payload getPayload(String id) {
    return change.getPayloadsList().stream()
        .filter(payload -> payload.getId().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("change lacks payload " + id));
  }
}
