package dev.mover.cli.cluster;

import com.google.common.base.Splitter;
import dev.mover.runtime.text.Addresses;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that stay free while their node is stopped.
 *
 * <p>The ports lie outside the kernel's ephemeral range, so no outgoing connection takes one. Each
 * is reserved against this user's other clusters by a symbolic link to its owner's directory;
 * deleting that directory releases it.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 12_000;
  private static final int PORT_COUNT = 20_000;
  private static final int MIN_CANDIDATE_COUNT = 1000;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private PortAllocator() {}

  /** Returns a free address as {@code host:port}, reserved while {@code ownerDirectory} exists. */
  public static String allocateAddress(Path ownerDirectory) throws IOException {
    Path registry =
        Files.createDirectories(
            Path.of(
                System.getProperty("java.io.tmpdir"),
                "mover-ports-" + System.getProperty("user.name")));
    return FileMutex.runLocked(
        registry.resolve("lock"), () -> reserveAddress(registry, ownerDirectory));
  }

  private static String reserveAddress(Path registry, Path ownerDirectory) throws IOException {
    int[] ports =
        listCandidatePorts(
            Files.exists(EPHEMERAL_RANGE_FILE)
                ? Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst()
                : "32768 60999");
    int startOffset = ThreadLocalRandom.current().nextInt(ports.length);
    for (int index = 0; index < ports.length; index++) {
      int port = ports[(startOffset + index) % ports.length];
      String address = "127.0.0.1:" + port;
      Path reservation = registry.resolve(Integer.toString(port));
      if (!Files.exists(reservation) && canBind(address)) {
        Files.deleteIfExists(reservation);
        Files.createSymbolicLink(reservation, ownerDirectory.toAbsolutePath());
        return address;
      }
    }
    throw new IOException(
        "no free loopback port from " + FIRST_PORT + " to " + (FIRST_PORT + PORT_COUNT - 1));
  }

  /**
   * Excludes {@code ephemeralRange}, a first and a last port, unless too few ports would remain.
   */
  static int[] listCandidatePorts(String ephemeralRange) {
    int[] bounds =
        Splitter.onPattern("\\s+")
            .splitToStream(ephemeralRange)
            .mapToInt(Integer::parseInt)
            .toArray();
    int[] allPorts = IntStream.range(FIRST_PORT, FIRST_PORT + PORT_COUNT).toArray();
    int[] ports =
        IntStream.of(allPorts).filter(port -> port < bounds[0] || port > bounds[1]).toArray();
    return ports.length < MIN_CANDIDATE_COUNT ? allPorts : ports;
  }

  private static boolean canBind(String address) throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(Addresses.resolve(address));
      return true;
    } catch (BindException e) {
      return false;
    }
  }
}
