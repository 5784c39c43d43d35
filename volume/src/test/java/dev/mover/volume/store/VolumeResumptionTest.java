package dev.mover.volume.store;

import static dev.mover.volume.TestVolume.createWrite;
import static dev.mover.volume.VolumeGeometry.GROUP_CHUNKS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.mover.storage.spi.CopySnapshot;
import dev.mover.storage.spi.DirectSnapshotSource;
import dev.mover.storage.spi.SnapshotSource;
import dev.mover.storage.spi.SnapshotSource.Piece;
import dev.mover.volume.TemporaryDirectoryTest;
import dev.mover.volume.TestVolume;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import net.jqwik.api.Example;

/** What a restore into existing files offers to the other receivers. */
class VolumeResumptionTest extends TemporaryDirectoryTest {
  private static final int MIB = 1 << 20;
  private static final int SIZE_BYTES = 16 * MIB;

  @Example
  void repeatedRestoreOffersOnlyGroupsThatEqualTheSource() throws IOException {
    try (TestVolume source =
        new TestVolume(
            new VolumeResourceStore()
                .create(directory.resolve("source"), TestVolume.createSpec(SIZE_BYTES)))) {
      for (int index = 0; index < 4; index++) {
        source.write(createWrite(index * 4L * MIB, 4 * MIB, index + 1));
      }
      assertThat(restoreAndListOffers(source)).isEmpty();
      source.write(createWrite(MIB, 1, 99));
      long version = source.getStore().getVersionedDigest().version();

      List<Predicate<Piece>> offers = restoreAndListOffers(source);

      assertThat(offers).hasSize(1);
      assertThat(offers.getFirst())
          .accepts(createPiece(0, 2, version), createPiece(3, 5, version))
          .rejects(createPiece(1, 3, version), createPiece(2, 4, version))
          .rejects(createPiece(0, 2, version + 1));
    }
  }

  private List<Predicate<Piece>> restoreAndListOffers(TestVolume volume) throws IOException {
    List<Predicate<Piece>> offers = new ArrayList<>();
    try (CopySnapshot snapshot = volume.getStore().openSnapshot()) {
      SnapshotSource source =
          new DirectSnapshotSource() {
            @Override
            public InputStream fetch(ByteString request) throws IOException {
              return new ByteArrayInputStream(
                  TestVolume.encodeBody(output -> snapshot.serve(request, output)));
            }

            @Override
            public void reportRemainder(long remainingBytes) {}

            @Override
            public void reportResumption(Predicate<Piece> isStored) {
              offers.add(isStored);
            }
          };
      new VolumeResourceStore()
          .restore(
              directory.resolve("destination"), TestVolume.createSpec(SIZE_BYTES), source, false)
          .close();
    }
    return offers;
  }

  private static Piece createPiece(long firstGroup, long endGroup, long minimumVersion) {
    ChunkRange range = new ChunkRange(firstGroup * GROUP_CHUNKS, endGroup * GROUP_CHUNKS);
    return new Piece(
        VolumeRestore.encodeChunksRequest(List.of(range)), minimumVersion, ByteString.EMPTY);
  }
}
