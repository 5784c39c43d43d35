package dev.mover.runtime.config;

import com.google.common.net.InetAddresses;
import dev.mover.runtime.text.Addresses;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/** Refuses configurations that would expose traffic. */
public final class SecurityChecks {
  private SecurityChecks() {}

  /** Fails if the node would listen on or dial a non-loopback address without TLS. */
  public static void requireProtectedTransport(NodeConfig config) throws IOException {
    if (config.tlsDirectory() != null || config.settings().get(Settings.SECURITY_ALLOW_PLAINTEXT)) {
      return;
    }
    Stream<String> dialedAddresses =
        Stream.concat(
                config.directoryAddresses().stream(),
                config.peers().stream().map(NodeConfig.Peer::address))
            .map(address -> config.addressOverrides().getOrDefault(address, address));
    Optional<String> exposedAddress =
        Stream.concat(
                Stream.of(config.listenAddress(), config.httpAddress(), config.nbdAddress()),
                dialedAddresses)
            .filter(address -> address != null && !isLoopback(address))
            .findFirst();
    if (exposedAddress.isPresent()) {
      throw new IOException(
          "node %s uses the non-loopback address %s without TLS; set tlsDirectory, or the setting %s=true on a trusted network"
              .formatted(
                  config.id(), exposedAddress.get(), Settings.SECURITY_ALLOW_PLAINTEXT.key()));
    }
  }

  /** Names other than localhost are not resolved, since their addresses can change later. */
  static boolean isLoopback(String address) {
    String host = Addresses.parse(address).getHost();
    return InetAddresses.isInetAddress(host)
        ? InetAddresses.forString(host).isLoopbackAddress()
        : host.equalsIgnoreCase("localhost");
  }
}
