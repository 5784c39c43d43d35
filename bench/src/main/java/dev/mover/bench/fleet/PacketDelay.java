package dev.mover.bench.fleet;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.runtime.file.SystemCalls;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Returns each packet that is sent to a TUN interface after a delay, as netem would. */
public final class PacketDelay {
  private static final long TUNSETIFF = 0x400454ca;
  private static final short IFF_TUN_NO_PI = 0x1001;
  private static final int INTERFACE_NAME_BYTES = 16;
  private static final int INTERFACE_REQUEST_BYTES = 40;
  private static final int MAX_PACKET_BYTES = 1 << 16;
  private static final int MAX_PACKET_COUNT = 1 << 16;

  private static final MethodHandle IOCTL =
      linkFunction("ioctl", Linker.Option.firstVariadicArg(2));
  private static final MethodHandle READ = linkFunction("read");
  private static final MethodHandle WRITE = linkFunction("write");

  private record Packet(long dueNanos, MemorySegment content) {}

  private final int descriptor;
  private final Duration delay;
  private final BlockingQueue<Packet> packets = new ArrayBlockingQueue<>(MAX_PACKET_COUNT);

  /** Attaches to the existing interface {@code name}, for the lifetime of the process. */
  public PacketDelay(String name, Duration delay) throws IOException {
    this.delay = delay;
    descriptor = SystemCalls.open(Path.of("/dev/net/tun"), SystemCalls.O_RDWR);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment request = arena.allocate(INTERFACE_REQUEST_BYTES);
      request.asSlice(0, INTERFACE_NAME_BYTES).setString(0, name);
      request.set(JAVA_SHORT, INTERFACE_NAME_BYTES, IFF_TUN_NO_PI);
      if (callFunction(IOCTL, TUNSETIFF, request.address()) < 0) {
        throw new IOException("cannot attach to the TUN interface " + name);
      }
    }
  }

  /** Returns only by throwing. */
  public void forwardPackets() throws IOException {
    Thread.ofPlatform().name("packet-writer").daemon().start(this::writePackets);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(MAX_PACKET_BYTES);
      int lengthBytes;
      while ((lengthBytes = callFunction(READ, buffer.address(), buffer.byteSize())) >= 0) {
        MemorySegment content =
            MemorySegment.ofArray(buffer.asSlice(0, lengthBytes).toArray(JAVA_BYTE));
        Uninterruptibles.putUninterruptibly(
            packets, new Packet(System.nanoTime() + delay.toNanos(), content));
      }
    }
    throw new IOException("cannot read from the TUN interface");
  }

  private void writePackets() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(MAX_PACKET_BYTES);
      while (true) {
        Packet packet = Uninterruptibles.takeUninterruptibly(packets);
        while (packet.dueNanos() - System.nanoTime() > 0) {
          LockSupport.parkNanos(packet.dueNanos() - System.nanoTime());
        }
        buffer.copyFrom(packet.content());
        // A packet that the kernel refuses is lost, as on a network.
        var _ = callFunction(WRITE, buffer.address(), packet.content().byteSize());
      }
    }
  }

  private int callFunction(MethodHandle function, long first, long second) {
    try {
      return (int) function.invokeExact(descriptor, first, second);
    } catch (Throwable e) {
      throw new IllegalStateException("a downcall failed", e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
        options);
  }
}
