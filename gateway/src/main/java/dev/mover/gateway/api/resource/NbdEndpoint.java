package dev.mover.gateway.api.resource;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** This gateway's NBD listener. */
public record NbdEndpoint(InetSocketAddress address, boolean encrypted) {
  /** {@code requestHost}, the host of the API request, replaces a wildcard address. */
  String formatUri(String requestHost, String exportName) {
    String host = address.getAddress().isAnyLocalAddress() ? requestHost : address.getHostString();
    return (encrypted ? "nbds://" : "nbd://")
        + HostAndPort.fromParts(host, address.getPort())
        + "/"
        + exportName;
  }
}
