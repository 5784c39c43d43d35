package dev.mover.storage.spi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;

/** Lets a read that finds damage after its first response byte continue on another member. */
@FunctionalInterface
public interface ReadFallback {
  ReadFallback NONE =
      (damage, _, _) -> {
        throw damage;
      };

  /**
   * Records {@code damage} for repair, and copies to {@code response} what {@link CopyStore#read}
   * writes for {@code request} on another member whose replica is at least as new as this one.
   *
   * @param damage a {@link CorruptCopyException}, or a read error of the device
   * @throws IOException {@code damage}, if no other member can serve the request
   */
  void readFromPeer(IOException damage, ByteString request, OutputStream response)
      throws IOException;
}
