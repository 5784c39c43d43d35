package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.GuardException.require;
import static dev.mover.protocol.directory.GuardException.requireFound;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.PlacementPolicy;
import dev.mover.protocol.PlacementPolicy.NamespaceLabels;
import dev.mover.protocol.PlacementPolicy.Rule;
import dev.mover.protocol.ResourceRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes the labels of namespaces and the placement rules. Each namespace's record lists the
 * prefixes that it excludes, so a guard reads no further record, and every node that knows the
 * namespaces knows the rules. A change moves no resource, but cancels the moves that it forbids.
 */
final class PlacementTransitions {
  /** Every move rewrites the records that list the prefixes. */
  private static final int MAX_RULE_COUNT = 256;

  private static final int MAX_LABEL_COUNT = 32;
  private static final Pattern PREFIX = Pattern.compile("(?![/-])(?!.*//)[a-z0-9._+/-]{0,255}");
  private static final Pattern LABEL =
      Pattern.compile("[A-Za-z0-9][A-Za-z0-9._/-]{0,62}=[A-Za-z0-9._-]{0,63}");

  private final DirectoryTables tables;

  PlacementTransitions(DirectoryTables tables) {
    this.tables = tables;
  }

  void setRule(DirectoryCommand command) throws GuardException {
    String prefix = ResourceNames.normalize(command.getSetPlacementRule().getPrefix());
    require(
        PREFIX.matcher(prefix).matches(), "prefix '%s' is not the start of a valid name", prefix);
    Map<String, String> labels = parseLabels(command.getSetPlacementRule().getLabelsList());
    require(!labels.containsValue(""), "every label of a rule needs a value");
    PlacementPolicy policy = tables.getPlacementPolicy();
    Map<String, Rule> rules = new TreeMap<>();
    policy.getRulesList().forEach(rule -> rules.put(rule.getPrefix(), rule));
    Optional<Rule> previous = Optional.ofNullable(rules.remove(prefix));
    if (labels.isEmpty()) {
      requireFound(previous, "a placement rule for", "'" + prefix + "'");
    } else {
      for (Rule other : rules.values()) {
        requireCompatible(prefix, labels, other);
      }
      require(
          rules.size() < MAX_RULE_COUNT, "there can be at most %d placement rules", MAX_RULE_COUNT);
      rules.put(
          prefix, Rule.newBuilder().setPrefix(prefix).addAllLabels(formatLabels(labels)).build());
    }
    changePolicy(policy.toBuilder().clearRules().addAllRules(rules.values()));
    tables.appendEvent(
        command,
        labels.isEmpty() ? "placement.delete" : "placement.set",
        prefix,
        String.join(" ", formatLabels(labels)));
  }

  void labelNamespace(DirectoryCommand command) throws GuardException {
    String name = command.getLabelNamespace().getNamespace();
    NamespaceRecord namespace = new NamespaceTransitions(tables).requireNamespace(name);
    Map<String, String> labels = parseLabels(namespace.getLabelsList());
    labels.putAll(parseLabels(command.getLabelNamespace().getLabelsList()));
    labels.values().removeIf(String::isEmpty);
    require(
        labels.size() <= MAX_LABEL_COUNT,
        "a namespace can have at most %d labels",
        MAX_LABEL_COUNT);
    PlacementPolicy policy = tables.getPlacementPolicy();
    changePolicy(
        policy.toBuilder()
            .clearNamespaces()
            .addAllNamespaces(
                policy.getNamespacesList().stream()
                    .filter(other -> !other.getNamespace().equals(name))
                    .toList())
            .addNamespaces(
                NamespaceLabels.newBuilder()
                    .setNamespace(name)
                    .setIncarnationId(namespace.getIncarnationId())
                    .addAllLabels(formatLabels(labels))));
    tables.appendEvent(command, "namespace.label", name, String.join(" ", formatLabels(labels)));
  }

  /** Call after namespaces were restored. Keeps the later of the own policy and {@code backup}. */
  void mergePolicy(PlacementPolicy backup) {
    if (backup.getVersion() > tables.getPlacementPolicy().getVersion()) {
      tables.putPlacementPolicy(backup);
    }
    applyPolicy();
  }

  /** Derives the labels and the excluded prefixes of every namespace. */
  void applyPolicy() {
    PlacementPolicy policy = tables.getPlacementPolicy();
    if (policy.getVersion() == 0) {
      return;
    }
    for (NamespaceRecord namespace : tables.namespaces.listAll("")) {
      List<String> labels =
          policy.getNamespacesList().stream()
              .filter(entry -> entry.getNamespace().equals(namespace.getName()))
              .filter(entry -> entry.getIncarnationId().equals(namespace.getIncarnationId()))
              .flatMap(entry -> entry.getLabelsList().stream())
              .toList();
      NamespaceRecord.Builder updated =
          namespace.toBuilder().clearLabels().addAllLabels(labels).clearExcludedPrefixes();
      policy.getRulesList().stream()
          .filter(rule -> !labels.containsAll(rule.getLabelsList()))
          .forEach(rule -> updated.addExcludedPrefixes(rule.getPrefix()));
      tables.namespaces.put(namespace.getName(), updated.build());
    }
    cancelForbiddenMoves();
  }

  /** An empty {@code name}, such as an absent pending name, is permitted. */
  static void requirePermitted(DirectoryTables tables, NamespaceRecord namespace, String name)
      throws GuardException {
    if (!name.isEmpty() && !PlacementRules.permitsName(namespace, name)) {
      require(
          false,
          "namespace %s cannot hold %s%s",
          namespace.getName(),
          name,
          describeRequirement(tables, name));
    }
  }

  /** Returns a clause to append to a rejection, which is empty if no rule matches {@code name}. */
  static String describeRequirement(DirectoryTables tables, String name) {
    return tables.getPlacementPolicy().getRulesList().stream()
        .filter(rule -> PlacementRules.matchesRule(name, rule.getPrefix()))
        .map(
            rule ->
                "; the placement rule for '%s' requires the labels %s"
                    .formatted(rule.getPrefix(), String.join(" ", rule.getLabelsList())))
        .collect(Collectors.joining());
  }

  /** Returns whether a rule keeps the resource of {@code move} out of its destination. */
  static boolean isForbidden(DirectoryTables tables, MoveRecord move) {
    NamespaceRecord destination = tables.namespaces.get(move.getDestination().getNamespace());
    if (destination.getExcludedPrefixesCount() == 0) {
      return false;
    }
    ResourceRecord resource = tables.resources.get(move.getResourceId());
    return Stream.of(resource.getName(), resource.getPendingName())
        .anyMatch(name -> !name.isEmpty() && !PlacementRules.permitsName(destination, name));
  }

  private void changePolicy(PlacementPolicy.Builder policy) {
    // The epoch floor keeps the version above those that a recovery may have lost.
    tables.putPlacementPolicy(
        policy.setVersion(Math.max(policy.getVersion(), tables.getEpochFloor()) + 1).build());
    applyPolicy();
  }

  /**
   * The destination of a move from a lost source may hold the only copy, so that move continues.
   */
  private void cancelForbiddenMoves() {
    tables.moveIndex.listAll(IndexKeys.UNFINISHED_MOVES).stream()
        .map(tables.moves::get)
        .filter(move -> Moves.isOpen(move) && !move.getSourceLost() && isForbidden(tables, move))
        .forEach(
            move ->
                tables.putMove(
                    move.toBuilder().setCancelRequested(true).setHasOperatorRequest(true)));
  }

  private static void requireCompatible(String prefix, Map<String, String> labels, Rule other)
      throws GuardException {
    if (prefix.startsWith(other.getPrefix()) || other.getPrefix().startsWith(prefix)) {
      for (Map.Entry<String, String> label : parseLabels(other.getLabelsList()).entrySet()) {
        require(
            labels.getOrDefault(label.getKey(), label.getValue()).equals(label.getValue()),
            "the rule for '%s' applies to some of the same names, and requires %s=%s",
            other.getPrefix(),
            label.getKey(),
            label.getValue());
      }
    }
  }

  private static Map<String, String> parseLabels(List<String> labels) throws GuardException {
    require(labels.size() <= MAX_LABEL_COUNT, "there can be at most %d labels", MAX_LABEL_COUNT);
    Map<String, String> valuesByKey = new TreeMap<>();
    for (String label : labels) {
      require(
          LABEL.matcher(label).matches(),
          "label '%s' must be KEY=VALUE, each of at most 63 letters, digits, '.', '_' or '-'",
          label);
      String key = label.substring(0, label.indexOf('='));
      require(
          valuesByKey.put(key, label.substring(key.length() + 1)) == null,
          "key '%s' is listed twice",
          key);
    }
    return valuesByKey;
  }

  private static List<String> formatLabels(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + label.getValue())
        .toList();
  }
}
