package dev.mover.storage.transfer;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.ResourceSpec;
import dev.mover.rpc.bulk.BulkBody;
import dev.mover.storage.replica.Replica;
import dev.mover.storage.replica.ReplicaSet;
import dev.mover.storage.spi.ResourceStore;
import dev.mover.storage.spi.SnapshotSource.Piece;
import java.io.IOException;
import java.util.List;

/** Reads pieces back from the files of a replica, whose restore may be running. */
record StoredPieces(ReplicaSet replicas, List<ResourceStore> formats)
    implements PieceRelay.StoredPieceReader {
  @Override
  public PieceContent readPiece(CopyId copy, Piece piece) throws IOException {
    Replica replica = replicas.getReplica(copy);
    ResourceSpec spec = replica.getRecord().getSpec();
    ResourceStore format =
        formats.stream().filter(store -> store.getKind() == spec.getKind()).findAny().orElseThrow();
    BulkBody bytes =
        PieceContent.collectBytes(
            output -> format.readStoredPiece(replica.getPath(), spec, piece.request(), output));
    return new PieceContent(bytes, replica.getRecord().getVersion());
  }
}
