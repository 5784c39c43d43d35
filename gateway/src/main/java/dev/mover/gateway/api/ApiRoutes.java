package dev.mover.gateway.api;

import dev.mover.directory.DirectoryCache;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.AuditRecorder;
import dev.mover.gateway.api.client.AuditReplicator;
import dev.mover.gateway.api.client.Coordinators;
import dev.mover.gateway.api.cluster.DirectoryRoutes;
import dev.mover.gateway.api.cluster.NamespaceRoutes;
import dev.mover.gateway.api.cluster.NodeRoutes;
import dev.mover.gateway.api.cluster.PlacementRoutes;
import dev.mover.gateway.api.divergence.DivergenceRoutes;
import dev.mover.gateway.api.drain.DrainInspector;
import dev.mover.gateway.api.drain.DrainRoutes;
import dev.mover.gateway.api.drain.DrainStarter;
import dev.mover.gateway.api.drain.NamespaceUsage;
import dev.mover.gateway.api.drain.RebalanceRoutes;
import dev.mover.gateway.api.move.MoveRoutes;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.resource.CreateRoutes;
import dev.mover.gateway.api.resource.FeedRoutes;
import dev.mover.gateway.api.resource.ForkRoutes;
import dev.mover.gateway.api.resource.ListingRoutes;
import dev.mover.gateway.api.resource.MetadataRoutes;
import dev.mover.gateway.api.resource.NbdEndpoint;
import dev.mover.gateway.api.resource.PurgeRoutes;
import dev.mover.gateway.api.resource.RepackRoutes;
import dev.mover.gateway.api.resource.ResizeRoutes;
import dev.mover.gateway.api.resource.ResourceCreator;
import dev.mover.gateway.api.resource.ResourceRenamer;
import dev.mover.gateway.api.resource.ResourceWriteRoutes;
import dev.mover.gateway.api.sweep.SweepRoutes;
import dev.mover.gateway.auth.Authorizer;
import dev.mover.gateway.auth.Authors;
import dev.mover.gateway.auth.Tokens;
import dev.mover.gateway.metrics.GatewayMetrics;
import dev.mover.gateway.routing.Router;
import dev.mover.rpc.client.RpcClient;
import java.security.PublicKey;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;

/** Assembles every route of the API from the gateway's clients. */
public record ApiRoutes(
    RpcClient client,
    DirectoryClient directory,
    List<String> directoryAddresses,
    AuditRecorder audit,
    DirectoryCache cache,
    Topology topology,
    Router router,
    Authorizer authorizer,
    Authors authors,
    Tokens tokens,
    NbdEndpoint nbdEndpoint,
    PublicKey sshHostKey,
    Duration temporaryLease,
    InstantSource clock) {

  public List<ApiRoute> createRoutes(GatewayMetrics metrics) {
    Coordinators coordinators = new Coordinators(client, topology, directory);
    DrainInspector drains = new DrainInspector(directory, topology, coordinators);
    DrainStarter starter = new DrainStarter(directory, cache, topology, coordinators);
    AuditRecorder recorder = audit.withReplicator(new AuditReplicator(client, topology));
    return Stream.of(
            new CreateRoutes(new ResourceCreator(directory, topology), router).getRoutes(),
            new ForkRoutes(directory, topology, router, temporaryLease).getRoutes(),
            new ListingRoutes(directory, topology).getRoutes(),
            new ResourceWriteRoutes(
                    directory, topology, recorder, authorizer, authors, router, tokens, nbdEndpoint)
                .getRoutes(),
            new ResourceRenamer(directory, topology, router).getRoutes(),
            new MetadataRoutes(topology, recorder, authorizer, authors, router).getRoutes(),
            new PurgeRoutes(directory, topology, recorder, coordinators).getRoutes(),
            new RepackRoutes(directory, topology, recorder, authorizer, router).getRoutes(),
            new ResizeRoutes(directory, topology, recorder, authorizer, router).getRoutes(),
            new FeedRoutes(directory, topology).getRoutes(),
            new MoveRoutes(directory, topology, coordinators).getRoutes(),
            new DrainRoutes(starter, drains).getRoutes(),
            new DivergenceRoutes(directory, topology, router).getRoutes(),
            new RebalanceRoutes(starter, drains).getRoutes(),
            new SweepRoutes(directory, recorder, coordinators).getRoutes(),
            new MonitoringRoutes(client, directory, topology, metrics).getRoutes(),
            new NamespaceRoutes(directory, topology, coordinators).getRoutes(),
            new NodeRoutes(client, directory, recorder, topology, directoryAddresses).getRoutes(),
            new PlacementRoutes(directory, topology).getRoutes(),
            new NamespaceUsage(topology).getRoutes(),
            new DirectoryRoutes(directory, cache).getRoutes(),
            new SshKeyRoutes(directory, cache, topology, sshHostKey).getRoutes(),
            new TokenRoutes(directory, cache, topology, tokens, clock).getRoutes())
        .flatMap(List::stream)
        .toList();
  }
}
