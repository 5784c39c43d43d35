package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Listing and inspection of repositories and volumes. */
public final class ListingRoutes {
  record DeletionView(boolean deleted) {}

  private final DirectoryClient directory;
  private final Topology topology;
  private final CopyInspector inspector;

  public ListingRoutes(DirectoryClient directory, Topology topology) {
    this.directory = directory;
    this.topology = topology;
    inspector = new CopyInspector(topology);
  }

  public List<ApiRoute> getRoutes() {
    return Stream.of(
            createRoutes("/repositories", ResourceKind.REPOSITORY),
            createRoutes("/volumes", ResourceKind.VOLUME),
            Stream.of(ApiRoute.forGet("/repositories/deletion", this::showDeletion, "id")))
        .flatMap(routes -> routes)
        .toList();
  }

  /** A purged resource's record keeps {@code closed}, which the loss of a namespace never sets. */
  private DeletionView showDeletion(ApiRequest request) throws IOException {
    DirectoryQuery.Builder query = DirectoryQuery.newBuilder();
    query.getResourceIdsBuilder().addIds(request.parameters().getString("id"));
    return new DeletionView(
        directory.query(query.build()).getResourcesList().stream()
            .filter(resource -> resource.getSpec().getKind() == ResourceKind.REPOSITORY)
            .anyMatch(ResourceRecord::getClosed));
  }

  private Stream<ApiRoute> createRoutes(String path, ResourceKind kind) {
    return Stream.of(
        ApiRoute.forGet(
            path,
            request -> listResources(request, kind),
            "namespace",
            "prefix",
            "limit",
            "cursor"),
        ApiRoute.forGet(
            path + "/show", request -> showResource(request, kind), "name", "replicas"));
  }

  private Page<ResourceView> listResources(ApiRequest request, ResourceKind kind)
      throws IOException {
    DirectoryQuery.ListResources.Builder filter =
        DirectoryQuery.ListResources.newBuilder()
            .setKind(kind)
            .setNamespace(request.parameters().getStringOrEmpty("namespace"))
            .setNamePrefix(request.parameters().getStringOrEmpty("prefix"));
    DirectoryPage page = directory.query(request.createPageQuery().setResources(filter).build());
    if (page.getResourcesCount() == 0) {
      DirectoryCalls.checkNamespaceFilter(topology, filter.getNamespace());
    }
    return Page.of(page.getResourcesList().stream().map(ResourceView::from), page);
  }

  private ResourceView showResource(ApiRequest request, ResourceKind kind) throws IOException {
    String name = request.parameters().getString("name");
    boolean includeReplicas = request.parameters().getBooleanOrDefault("replicas", true);
    ResourceRecord resource = DirectoryCalls.getResource(directory, name, kind);
    return inspector.describeResource(resource, includeReplicas);
  }
}
