package dev.mover.gateway;

import com.google.common.base.CharMatcher;
import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.RevocationPoller;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.ApiRoutes;
import dev.mover.gateway.api.ApiService;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.resource.ExpiredForkPurger;
import dev.mover.gateway.api.resource.NbdEndpoint;
import dev.mover.gateway.api.resource.ResourceRenamer;
import dev.mover.gateway.auth.Authenticator;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.LfsTokens;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.http.ConsoleService;
import dev.mover.gateway.http.HealthService;
import dev.mover.gateway.http.HttpListener;
import dev.mover.gateway.http.HttpService;
import dev.mover.gateway.http.TlsWarmup;
import dev.mover.gateway.metrics.GatewayMetrics;
import dev.mover.gateway.push.PreReceiveWebhook;
import dev.mover.gateway.push.PushAdmission;
import dev.mover.gateway.routing.Router;
import dev.mover.gateway.smarthttp.GitService;
import dev.mover.gateway.smarthttp.LfsService;
import dev.mover.gateway.smarthttp.LfsTransfers;
import dev.mover.gateway.smarthttp.PushHandler;
import dev.mover.gateway.smarthttp.RepositoryWriter;
import dev.mover.gateway.smarthttp.SpoolFactory;
import dev.mover.gateway.ssh.CommandService;
import dev.mover.gateway.ssh.HostKey;
import dev.mover.gateway.ssh.SshListener;
import dev.mover.gateway.ssh.UserKeys;
import dev.mover.gateway.trace.SlowRequestLog;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.NodeHeartbeat;
import dev.mover.protocol.directory.DirectoryCommands;
import dev.mover.rpc.ClusterSecret;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.concurrent.PeriodicTask;
import dev.mover.runtime.config.NodeConfig;
import dev.mover.runtime.config.Settings;
import dev.mover.runtime.memory.MemoryBudget;
import dev.mover.runtime.text.Addresses;
import dev.mover.runtime.tls.TlsTrust;
import dev.mover.storage.access.WriteCredentials;
import dev.mover.volume.nbd.NbdServer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.security.KeyPair;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A gateway: git over HTTP and SSH, NBD and the JSON API in front of the namespaces. It stores only
 * queued audit events.
 */
public final class GatewayNode implements Closeable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SUSPENSION_INTERVAL = Duration.ofMillis(500);
  private static final Duration AUDIT_INTERVAL = Duration.ofMillis(250);
  private static final Duration CACHE_TRIM_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RENAME_INTERVAL = Duration.ofSeconds(5);

  private final NodeConfig config;
  private final Settings settings;
  private final GatewayMetrics metrics = new GatewayMetrics();
  private final Closer components = Closer.create();

  private volatile boolean stopping;

  private GatewayNode(NodeConfig config) {
    this.config = config;
    this.settings = config.settings();
  }

  /** Returns once the gateway listens. It is ready when it has reached the directory. */
  public static GatewayNode start(NodeConfig config) throws IOException {
    GatewayNode node = new GatewayNode(config);
    try {
      node.startComponents();
      return node;
    } catch (IOException | RuntimeException e) {
      try (node) {
        throw e;
      }
    }
  }

  @Override
  public void close() throws IOException {
    stopping = true;
    components.close();
  }

  private void startComponents() throws IOException {
    ClusterSecret secret = ClusterSecret.load(config.clusterSecretFile());
    RpcClient client =
        components.register(
            new RpcClient(secret, config.loadTlsContext(), config.addressOverrides()));
    DirectoryClient directory = new DirectoryClient(client, config.directoryAddresses());
    Topology topology = components.register(Topology.start(client, directory));
    SuspendingLocator locator = new SuspendingLocator(topology);
    DirectoryCache cache =
        components.register(
            DirectoryCache.start(directory, () -> registerGateway(directory, locator)));
    components.register(RevocationPoller.start(client, topology, cache));
    CachedDirectory catalog = new CachedDirectory(cache);

    SlowRequestLog.PROCESS.setThreshold(settings.get(Settings.GATEWAY_SLOW_REQUEST_THRESHOLD));
    InstantSource clock = InstantSource.system();
    Tokens tokens = new Tokens(secret);
    Authenticator authenticator = new Authenticator(tokens, catalog, clock);
    Authorizer authorizer = new Authorizer(catalog);
    Authors authors = new Authors(topology.getOlderNodes()::isEmpty);
    WriteCredentials credentials = new WriteCredentials(secret);
    Router router =
        new Router(
            catalog,
            locator,
            credentials,
            settings.get(Settings.GATEWAY_HOLD_TIMEOUT),
            metrics.createWriteObserver("repository"));
    Router volumeRouter =
        new Router(
            catalog,
            locator,
            credentials,
            settings.get(Settings.GATEWAY_VOLUME_HOLD_TIMEOUT),
            metrics.createWriteObserver("volume"));

    SSLContext tlsContext =
        config.tlsDirectory() == null ? null : config.tlsDirectory().loadGatewayContext();
    String nbdAddress = Objects.requireNonNull(config.nbdAddress());
    SpoolFactory spools =
        new SpoolFactory(
            Files.createDirectories(config.dataDirectory().resolve("spool")),
            MemoryBudget.PROCESS,
            settings.get(Settings.GATEWAY_MAX_SPOOL_SIZE));
    NbdServer nbdServer =
        components.register(
            NbdServer.start(
                Addresses.resolve(nbdAddress),
                tlsContext,
                volumeRouter,
                authenticator::authenticateExport,
                MemoryBudget.PROCESS,
                spools));
    metrics.registerNbdServer(nbdServer);
    AuditRecorder audit =
        AuditRecorder.open(directory, config.dataDirectory().resolve("audit"), clock);
    components.register(
        PeriodicTask.start("audit-forwarding", AUDIT_INTERVAL, audit::forwardEvents));
    KeyPair sshHostKey = HostKey.deriveKeyPair(secret);
    ApiRoutes api =
        new ApiRoutes(
            client,
            directory,
            config.directoryAddresses(),
            audit,
            cache,
            topology,
            router,
            authorizer,
            authors,
            tokens,
            new NbdEndpoint(nbdServer.getAddress(), tlsContext != null),
            sshHostKey.getPublic(),
            settings.get(Settings.SWEEP_TEMPORARY_LEASE),
            clock);
    TlsWarmup warmup =
        components.register(new TlsWarmup(settings.get(Settings.GATEWAY_WARMUP_TIMEOUT)));
    GitService git = createGitService(authenticator, authorizer, authors, router, spools);
    LfsTransfers lfsTransfers =
        new LfsTransfers(
            router,
            spools,
            authors,
            () -> UpgradeCheck.checkAllNodesUpgraded(topology, "Git LFS"),
            settings.get(Settings.GATEWAY_MAX_PUSH_SIZE));
    LfsTokens lfsTokens = new LfsTokens(tokens, clock);
    List<HttpService> services =
        List.of(
            metrics.instrumentService("git", git),
            metrics.instrumentService(
                "lfs", new LfsService(authenticator, authorizer, lfsTokens, lfsTransfers, git)),
            new ConsoleService(),
            new HealthService(() -> !stopping && cache.isLoaded() && warmup.hasEnded()),
            metrics.instrumentService(
                "api",
                new ApiService(authenticator, api.createRoutes(metrics), MemoryBudget.PROCESS)));
    String httpAddress = Objects.requireNonNull(config.httpAddress());
    HttpListener listener =
        components.register(
            HttpListener.start(
                Addresses.parse(httpAddress), tlsContext, services, MemoryBudget.PROCESS));
    SshListener sshListener =
        startSshListener(
            sshHostKey,
            new UserKeys(cache, authenticator),
            new CommandService(
                authenticator,
                authorizer,
                git.createOperations(),
                lfsTokens,
                formatPublicUrl(httpAddress),
                metrics.createSshObserver()));
    components.register(() -> finishRequests(listener, sshListener));
    startWarmup(warmup, httpAddress);
    startHeartbeats(directory, topology, locator, httpAddress);
    components.register(
        PeriodicTask.start("suspension-refresh", SUSPENSION_INTERVAL, locator::refreshIfSuspended));
    ResourceRenamer renamer = new ResourceRenamer(directory, topology, router);
    PeriodicTask renames =
        PeriodicTask.start("pending-renames", RENAME_INTERVAL, renamer::finishPendingRenames);
    // A rename survives an interruption, so a shutdown does not wait for one.
    components.register(() -> Thread.startVirtualThread(renames::close));
    ExpiredForkPurger purger =
        new ExpiredForkPurger(
            directory, topology, router, new Coordinators(client, topology, directory));
    Duration expiryInterval = settings.get(Settings.SWEEP_TEMPORARY_LEASE).dividedBy(2);
    // The delay lets a client renew its lease after an outage of the gateways.
    PeriodicTask expiries =
        PeriodicTask.start(
            "expired-forks", expiryInterval, expiryInterval, purger::purgeExpiredForks);
    components.register(() -> Thread.startVirtualThread(expiries::close));
  }

  private @Nullable SshListener startSshListener(
      KeyPair hostKey, UserKeys keys, CommandService commands) throws IOException {
    if (config.sshAddress() == null) {
      return null;
    }
    SshListener listener =
        components.register(
            SshListener.start(
                Addresses.parse(config.sshAddress()),
                hostKey,
                keys,
                commands,
                MemoryBudget.PROCESS));
    metrics.registerSshListener(listener);
    return listener;
  }

  private String formatPublicUrl(String httpAddress) {
    String configuredUrl = settings.get(Settings.GATEWAY_PUBLIC_URL);
    if (!configuredUrl.isEmpty()) {
      return CharMatcher.is('/').trimTrailingFrom(configuredUrl);
    }
    // The bind address may have a wildcard host.
    return formatUrl(
        HostAndPort.fromParts(
                Addresses.parse(config.advertisedAddress()).getHost(),
                Addresses.parse(httpAddress).getPort())
            .toString());
  }

  private String formatUrl(String address) {
    return (config.tlsDirectory() == null ? "http://" : "https://") + address;
  }

  private void finishRequests(HttpListener http, @Nullable SshListener ssh) {
    Duration delay = settings.get(Settings.GATEWAY_SHUTDOWN_DELAY);
    Duration timeout = settings.get(Settings.GATEWAY_SHUTDOWN_TIMEOUT);
    Thread httpShutdown = Thread.startVirtualThread(() -> http.finishRequests(delay, timeout));
    if (ssh != null) {
      ssh.finishCommands(delay, timeout);
    }
    Uninterruptibles.joinUninterruptibly(httpShutdown);
  }

  /**
   * Precedes the first client request, so a declaration of loss either waits for this gateway or is
   * in its topology.
   */
  private void registerGateway(DirectoryClient directory, SuspendingLocator locator)
      throws IOException {
    directory.execute(DirectoryCommands.createGatewayRegistration(config.id()));
    locator.refreshSuspensions();
  }

  private void startWarmup(TlsWarmup warmup, String httpAddress) throws IOException {
    if (config.tlsDirectory() == null) {
      warmup.close();
    } else {
      warmup.startRequests(
          Addresses.resolve(httpAddress),
          TlsTrust.fromCaFile(config.tlsDirectory().getGatewayCertificateFile()));
    }
  }

  private GitService createGitService(
      Authenticator authenticator,
      Authorizer authorizer,
      Authors authors,
      Router router,
      SpoolFactory spools)
      throws IOException {
    PushAdmission admission =
        new PushAdmission(authors, components.register(PreReceiveWebhook.fromSettings(settings)));
    RepositoryWriter writer =
        components.register(new RepositoryWriter(router, authorizer, admission));
    PushHandler pushes =
        new PushHandler(writer, spools, settings.get(Settings.GATEWAY_MAX_PUSH_SIZE));
    GitService service =
        new GitService(
            authenticator,
            authorizer,
            router,
            spools,
            pushes,
            settings.get(Settings.GATEWAY_MAX_REQUESTS));
    metrics.registerRepositoryReader(service.getReader());
    components.register(
        PeriodicTask.start("response-cache", CACHE_TRIM_INTERVAL, spools::trimResponseCache));
    return service;
  }

  private void startHeartbeats(
      DirectoryClient directory, Topology topology, SuspendingLocator locator, String httpAddress) {
    NodeHeartbeat heartbeat =
        NodeHeartbeat.newBuilder()
            .setNode(
                NodeAddress.newBuilder()
                    .setNodeId(config.id())
                    .setAddress(config.advertisedAddress()))
            .setRole(config.role().toString())
            .setHttpUrl(formatUrl(httpAddress))
            .build();
    components
        .register(
            PeriodicTask.start(
                "gateway-heartbeat",
                HEARTBEAT_INTERVAL,
                () ->
                    directory.sendHeartbeat(
                        heartbeat.toBuilder()
                            .addAllDeclaredLostNamespaces(topology.listDeclaredLostNamespaces())
                            .addAllSuspensionIds(locator.getSuspensionIds())
                            .build())))
        .trigger();
  }
}
