package dev.mover.gateway.api.cluster;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.client.UpgradeCheck;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.api.request.ApiRoute;
import dev.mover.gateway.api.request.Page;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.ClusterView;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NamespaceStatus;
import dev.mover.protocol.PlacementPolicy;
import dev.mover.protocol.directory.PlacementRules;
import dev.mover.protocol.directory.ResourceNames;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The labels of namespaces, and the rules that confine names to namespaces with labels. */
public record PlacementRoutes(DirectoryClient directory, Topology topology) {
  private static final int MAX_LABEL_COUNT = 100;
  private static final int REPORTED_VIOLATION_COUNT = 100;

  record RuleView(String prefix, Map<String, String> labels, List<String> namespaces) {}

  /** {@code violations} are the first of the copies that break any rule after the change. */
  record ChangeView(@JsonUnwrapped Object changed, List<PlacementAudit.Violation> violations) {}

  public List<ApiRoute> getRoutes() {
    return List.of(
        ApiRoute.forGet("/placement-rules", _ -> Page.ofAll(listRules().stream())),
        ApiRoute.forPost("/placement-rules", this::setRule, "prefix", "labels"),
        ApiRoute.forPost("/placement-rules/delete", this::deleteRule, "prefix"),
        ApiRoute.forPost("/namespaces/{namespace}/label", this::labelNamespace, "labels"));
  }

  static Map<String, String> parseLabels(List<String> labels) {
    Map<String, String> valuesByKey = new TreeMap<>();
    labels.forEach(
        label ->
            valuesByKey.put(
                label.substring(0, label.indexOf('=')), label.substring(label.indexOf('=') + 1)));
    return valuesByKey;
  }

  private List<RuleView> listRules() throws IOException {
    ClusterView cluster = topology.refreshCompleteView();
    if (cluster.getDirectoryFeatureLevel() < FeatureLevel.RELEASE_0_4) {
      return List.of();
    }
    return directory
        .query(DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.PLACEMENT_RULES).build())
        .getPlacementRulesList()
        .stream()
        .map(rule -> describeRule(rule, cluster))
        .toList();
  }

  private ChangeView setRule(ApiRequest request) throws IOException {
    PlacementPolicy.Rule rule =
        PlacementPolicy.Rule.newBuilder()
            .setPrefix(parsePrefix(request))
            .addAllLabels(getLabels(request))
            .build();
    ClusterView cluster = changePolicy(request.createCommand().setSetPlacementRule(rule));
    return describeChange(describeRule(rule, cluster), cluster);
  }

  private Map<String, String> deleteRule(ApiRequest request) throws IOException {
    String prefix = parsePrefix(request);
    var _ =
        changePolicy(
            request
                .createCommand()
                .setSetPlacementRule(PlacementPolicy.Rule.newBuilder().setPrefix(prefix)));
    return Map.of("prefix", prefix);
  }

  private ChangeView labelNamespace(ApiRequest request) throws IOException {
    String name = request.pathVariable();
    DirectoryCommand.Builder command = request.createCommand();
    command.getLabelNamespaceBuilder().setNamespace(name).addAllLabels(getLabels(request));
    ClusterView cluster = changePolicy(command);
    NamespaceStatus namespace =
        cluster.getNamespacesList().stream()
            .filter(status -> status.getRecord().getName().equals(name))
            .findAny()
            .orElseThrow(() -> HttpError.notFound("namespace '" + name + "' does not exist"));
    return describeChange(NamespaceRoutes.NamespaceView.from(namespace), cluster);
  }

  private ClusterView changePolicy(DirectoryCommand.Builder command) throws IOException {
    UpgradeCheck.checkAllNodesUpgraded(topology, "a label or placement rule");
    DirectoryCalls.executeOrThrow(directory, command);
    return topology.refreshCompleteView();
  }

  private ChangeView describeChange(Object changed, ClusterView cluster) throws IOException {
    return new ChangeView(
        changed, new PlacementAudit(directory, cluster, REPORTED_VIOLATION_COUNT).listViolations());
  }

  private static RuleView describeRule(PlacementPolicy.Rule rule, ClusterView cluster) {
    return new RuleView(
        rule.getPrefix(),
        parseLabels(rule.getLabelsList()),
        cluster.getNamespacesList().stream()
            .map(NamespaceStatus::getRecord)
            .filter(namespace -> PlacementRules.permitsName(namespace, rule.getPrefix()))
            .map(NamespaceRecord::getName)
            .toList());
  }

  /** No name has a '*', and tokens write a prefix with one, so a final one is accepted. */
  private static String parsePrefix(ApiRequest request) throws HttpError {
    return ResourceNames.normalize(request.parameters().getString("prefix"))
        .replaceFirst("\\*$", "");
  }

  private static List<String> getLabels(ApiRequest request) throws HttpError {
    List<String> labels = request.parameters().getStrings("labels", MAX_LABEL_COUNT);
    if (labels.isEmpty()) {
      throw HttpError.invalidArgument("field 'labels' must list at least one KEY=VALUE");
    }
    return labels;
  }
}
