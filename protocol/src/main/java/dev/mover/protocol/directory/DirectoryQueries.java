package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.Table.joinKey;

import dev.mover.protocol.ChangePosition;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.DirectoryQuery.ListMoves;
import dev.mover.protocol.DirectoryQuery.ListResources;
import dev.mover.protocol.DirectoryQuery.Subset;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceKind;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RouteChanges;
import java.util.List;
import java.util.stream.Stream;

/** Answers queries. The cost of each is proportional to its page size. */
final class DirectoryQueries {
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 10_000;

  private final DirectoryTables tables;
  private final DrainProgress drainProgress;

  DirectoryQueries(DirectoryTables tables, DrainProgress drainProgress) {
    this.tables = tables;
    this.drainProgress = drainProgress;
  }

  DirectoryPage query(DirectoryQuery query) {
    checkCount("limit", query.getLimit());
    DirectoryPage.Builder page =
        DirectoryPage.newBuilder()
            .setPosition(getPosition())
            .setEpochFloor(tables.getEpochFloor())
            .addAllUnreadNamespaces(tables.listUnreadNamespaces());
    switch (query.getSelectorCase()) {
      case RESOURCE_NAME ->
          tables.findResourceByName(query.getResourceName()).ifPresent(page::addResources);
      case RESOURCE_IDS -> page.addAllResources(findAll(tables.resources, query.getResourceIds()));
      case RESOURCES -> listResources(query, page);
      case RESOURCE_SUBSET -> listSubset(query, page);
      case MOVE_IDS -> page.addAllMoves(findAll(tables.moves, query.getMoveIds()));
      case MOVES -> listMoves(query, page);
      case DRAIN -> tables.drains.find(query.getDrain()).ifPresent(page::addDrains);
      case DRAIN_CANDIDATES ->
          tables
              .drains
              .find(query.getDrainCandidates())
              .ifPresent(drain -> listCandidates(drain, query, page));
      case DRAIN_FAILURES ->
          scan(tables.drainFailures, joinKey(query.getDrainFailures(), ""), query, page)
              .forEach(page::addDrainFailures);
      case SETTLED_RESOURCES ->
          scan(tables.settledResources, joinKey(query.getSettledResources(), ""), query, page)
              .forEach(page::addSettledResources);
      case SSH_KEY ->
          tables
              .sshKeys
              .find(tables.sshKeyIds.find(query.getSshKey()).orElse(query.getSshKey()))
              .ifPresent(page::addSshKeys);
      case TABLE -> listTable(query, page);
      case SELECTOR_NOT_SET -> throw new IllegalArgumentException("the query has no selector");
    }
    return page.build();
  }

  ChangePosition getPosition() {
    return ChangePosition.newBuilder()
        .setDirectoryId(tables.metadata.find(DirectoryTables.DIRECTORY_ID).orElse(""))
        .setRevision(tables.getCounter(DirectoryTables.REVISION))
        .setHasReadNamespaces(tables.getEpochFloor() > 0)
        .build();
  }

  RouteChanges listChanges(ChangePosition after, int limit) {
    ChangePosition current = getPosition();
    RouteChanges.Builder result = RouteChanges.newBuilder();
    long pendingCount = current.getRevision() - after.getRevision();
    if (!after.getDirectoryId().equals(current.getDirectoryId())
        || pendingCount < 0
        || pendingCount > DirectoryTables.RETAINED_CHANGE_COUNT) {
      return result.setPosition(current).setResyncRequired(true).build();
    }
    List<String> changes = tables.changes.listAfter(Table.formatKey(after.getRevision()), limit);
    for (String change : changes) {
      if (change.startsWith(DirectoryTables.REVOCATION_CHANGE_PREFIX)) {
        result.addRevocations(
            tables.revocations.get(
                change.substring(DirectoryTables.REVOCATION_CHANGE_PREFIX.length())));
      } else if (change.startsWith(DirectoryTables.SSH_KEY_CHANGE_PREFIX)) {
        result.addSshKeys(
            tables.sshKeys.get(change.substring(DirectoryTables.SSH_KEY_CHANGE_PREFIX.length())));
      } else {
        result.addRoutes(Resources.toRoute(tables.resources.get(change)));
      }
    }
    return result
        .setPosition(current.toBuilder().setRevision(after.getRevision() + changes.size()))
        .build();
  }

  private void listResources(DirectoryQuery query, DirectoryPage.Builder page) {
    ListResources filter = query.getResources();
    String prefix =
        filter.getNamespace().isEmpty()
            ? IndexKeys.getNameKey(filter.getNamePrefix())
            : IndexKeys.getNamespaceKey(filter.getNamespace(), filter.getNamePrefix());
    scan(tables.resourceIndex, prefix, query, page)
        .map(tables.resources::get)
        .filter(Resources::isLive)
        .filter(
            resource ->
                filter.getKind() == ResourceKind.RESOURCE_KIND_UNSPECIFIED
                    || filter.getKind() == resource.getSpec().getKind())
        .forEach(page::addResources);
  }

  private void listSubset(DirectoryQuery query, DirectoryPage.Builder page) {
    Subset subset = query.getResourceSubset();
    Stream<ResourceRecord> resources =
        switch (subset) {
          case ALL -> scan(tables.resources, "", query, page);
          case RESERVED, FORKING, TEMPORARY, CLOSED, RENAMING, WITH_LEFTOVER_COPIES ->
              scan(tables.resourceIndex, IndexKeys.getSubsetPrefix(subset), query, page)
                  .map(tables.resources::get);
          case SUBSET_UNSPECIFIED, UNRECOGNIZED ->
              throw new IllegalArgumentException("subset " + subset + " is invalid");
        };
    resources.forEach(page::addResources);
  }

  private void listMoves(DirectoryQuery query, DirectoryPage.Builder page) {
    ListMoves filter = query.getMoves();
    scan(tables.moveIndex, selectMoveIndex(filter), skipToLatestMoves(query), page)
        .map(tables.moves::get)
        .filter(
            move ->
                filter.getState() == MoveRecord.State.STATE_UNSPECIFIED
                    || filter.getState() == move.getState())
        .filter(
            move ->
                filter.getSourceNamespace().isEmpty()
                    || filter.getSourceNamespace().equals(move.getSource().getNamespace()))
        .forEach(page::addMoves);
  }

  private DirectoryQuery skipToLatestMoves(DirectoryQuery query) {
    if (!query.getMoves().getLatest()
        || !query.getCursor().isEmpty()
        || !selectMoveIndex(query.getMoves()).equals(IndexKeys.ALL_MOVES)) {
      return query;
    }
    long sequence =
        Math.max(
            0,
            tables.getCounter(DirectoryTables.MOVE_SEQUENCE)
                - (query.getLimit() == 0 ? DEFAULT_LIMIT : query.getLimit()));
    return query.toBuilder()
        .setCursor(
            tables.moveIndex.createCursorAfter(IndexKeys.ALL_MOVES + Table.formatKey(sequence)))
        .build();
  }

  private static String selectMoveIndex(ListMoves filter) {
    if (filter.getUnfinished()) {
      return IndexKeys.UNFINISHED_MOVES;
    }
    if (filter.getState() != MoveRecord.State.STATE_UNSPECIFIED) {
      return IndexKeys.getStatePrefix(filter.getState());
    }
    return filter.getSourceNamespace().isEmpty()
        ? IndexKeys.ALL_MOVES
        : IndexKeys.getSourcePrefix(filter.getSourceNamespace());
  }

  private void listCandidates(DrainRecord drain, DirectoryQuery query, DirectoryPage.Builder page) {
    page.addDrains(drain);
    Stream<String> ids =
        drain.getPartial()
            ? scan(tables.drainTargets, joinKey(drain.getNamespace(), ""), query, page)
            : scan(
                tables.resourceIndex,
                IndexKeys.getNamespaceKey(drain.getNamespace(), ""),
                query,
                page);
    ids.map(tables.resources::get)
        .filter(resource -> drainProgress.isCandidate(drain, resource))
        .forEach(page::addResources);
  }

  private void listTable(DirectoryQuery query, DirectoryPage.Builder page) {
    switch (query.getTable()) {
      case DRAINS -> scan(tables.drains, "", query, page).forEach(page::addDrains);
      case NAMESPACES ->
          scan(tables.namespaces, "", query, page)
              .filter(namespace -> namespace.getState() != NamespaceRecord.State.REMOVED)
              .forEach(page::addNamespaces);
      case REVOCATIONS -> scan(tables.revocations, "", query, page).forEach(page::addRevocations);
      case SSH_KEYS ->
          scan(tables.sshKeys, "", query, page)
              .filter(new SshKeyTransitions(tables)::isActive)
              .forEach(page::addSshKeys);
      case EVENTS -> scan(tables.events, "", query, page).forEach(page::addEvents);
      case PLACEMENT_RULES -> page.addAllPlacementRules(tables.getPlacementPolicy().getRulesList());
      case UNCHECKED_NODES ->
          scan(tables.namespaces, "", query, page)
              .filter(namespace -> namespace.getUncheckedNodesCount() > 0)
              .forEach(page::addNamespaces);
      case SWEEPS -> scan(tables.sweeps, "", query, page).forEach(page::addSweeps);
      case TABLE_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("table " + query.getTable() + " is invalid");
    }
  }

  /** Reads the page of {@code table} that {@code query} names, and sets the next cursor. */
  private static <V> Stream<V> scan(
      Table<V> table, String prefix, DirectoryQuery query, DirectoryPage.Builder page) {
    Table.Page<V> values =
        table.listPage(
            prefix, query.getCursor(), query.getLimit() == 0 ? DEFAULT_LIMIT : query.getLimit());
    page.setNextCursor(values.nextCursor());
    return values.values().stream();
  }

  private static <V> List<V> findAll(Table<V> table, DirectoryQuery.Ids ids) {
    checkCount("the number of ids", ids.getIdsCount());
    return ids.getIdsList().stream().flatMap(id -> table.find(id).stream()).toList();
  }

  private static void checkCount(String field, int count) {
    if (count < 0 || count > MAX_LIMIT) {
      throw new IllegalArgumentException(
          field + " must be between 0 and " + MAX_LIMIT + ", but is " + count);
    }
  }
}
