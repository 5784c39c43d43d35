package dev.mover.runtime.text;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.net.InetSocketAddress;

/** Network addresses in the form {@code host:port} or {@code [ipv6]:port}. */
public final class Addresses {
  private Addresses() {}

  /** Validates {@code address} without resolving its host. */
  public static HostAndPort parse(String address) {
    HostAndPort parsed = HostAndPort.fromString(address);
    if (!parsed.hasPort() || parsed.getHost().isEmpty()) {
      throw new IllegalArgumentException("address '" + address + "' must have the form host:port");
    }
    return parsed;
  }

  /** Returns {@code host} if it is a DNS name or an IP address, without a port. */
  @CanIgnoreReturnValue
  public static String validateHost(String host) {
    checkArgument(
        (InetAddresses.isInetAddress(host) && !host.contains("%"))
            || (host.matches("[A-Za-z0-9.-]*[A-Za-z0-9]") && InternetDomainName.isValid(host)),
        "host '%s' must be a DNS name or an IP address, without a port",
        host);
    return host;
  }

  /** Resolves {@code address} for a bind or a connect. */
  public static InetSocketAddress resolve(String address) {
    HostAndPort parsed = parse(address);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }
}
