package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.Table.joinKey;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryQuery.Subset;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import java.util.ArrayList;
import java.util.List;

/** The keys of the secondary indexes, each a pure function of one record. */
final class IndexKeys {
  static final String UNFINISHED_MOVES = joinKey("unfinished", "");
  static final String ALL_MOVES = joinKey("all", "");

  static final String REQUESTED_MOVES = joinKey("operator-request", "");

  private IndexKeys() {}

  /** Several resources can have an old copy with one name, so the resource id follows. */
  static String getReservedNamePrefix(String name) {
    return joinKey("reserved-name", ResourceNames.normalize(name), "");
  }

  static String getNameKey(String name) {
    return joinKey("name", ResourceNames.normalize(name));
  }

  static String getPendingNameKey(String name) {
    return getSubsetPrefix(Subset.RENAMING) + ResourceNames.normalize(name);
  }

  static String getNamespaceKey(String namespace, String name) {
    return joinKey("namespace", namespace, ResourceNames.normalize(name));
  }

  static String getSubsetPrefix(Subset subset) {
    return joinKey("subset", subset.name(), "");
  }

  static String getStatePrefix(MoveRecord.State state) {
    return joinKey("state", state.name(), "");
  }

  static String getSourcePrefix(String namespace) {
    return joinKey("source", namespace, "");
  }

  static List<String> listKeys(ResourceRecord resource) {
    List<String> keys = new ArrayList<>();
    switch (resource.getState()) {
      case RESERVED -> {
        keys.add(getSubsetPrefix(Subset.RESERVED) + resource.getId());
        if (resource.hasFork()) {
          keys.add(getSubsetPrefix(Subset.FORKING) + resource.getId());
        }
      }
      case LIVE -> {
        keys.add(getNamespaceKey(resource.getRoute().getNamespace(), resource.getName()));
        if (!resource.getPendingName().isEmpty()) {
          keys.add(getPendingNameKey(resource.getPendingName()));
        }
        if (resource.getFork().getExpiresAtMillis() != 0) {
          keys.add(getSubsetPrefix(Subset.TEMPORARY) + resource.getId());
        }
        if (resource.getClosed()) {
          keys.add(getSubsetPrefix(Subset.CLOSED) + resource.getId());
        }
      }
      case PURGED -> {}
      case RELEASED, STATE_UNSPECIFIED, UNRECOGNIZED -> {
        return keys;
      }
    }
    keys.add(getNameKey(resource.getName()));
    for (CopyLocation copy : resource.getCopiesList()) {
      copy.getReservedNamesList()
          .forEach(name -> keys.add(getReservedNamePrefix(name) + resource.getId()));
    }
    if (resource.getCopiesList().stream().anyMatch(Resources::isLeftover)) {
      keys.add(getSubsetPrefix(Subset.WITH_LEFTOVER_COPIES) + resource.getId());
    }
    return keys;
  }

  static List<String> listKeys(MoveRecord move) {
    List<String> keys = new ArrayList<>();
    if (move.getState() == MoveRecord.State.STATE_UNSPECIFIED) {
      return keys;
    }
    String sequence = Table.formatKey(move.getSequence());
    keys.add(ALL_MOVES + sequence);
    keys.add(getStatePrefix(move.getState()) + sequence);
    keys.add(getSourcePrefix(move.getSource().getNamespace()) + sequence);
    if (Moves.isUnfinished(move)) {
      keys.add(UNFINISHED_MOVES + sequence);
    }
    if (move.getHasOperatorRequest() && Moves.isOpen(move)) {
      keys.add(REQUESTED_MOVES + sequence);
    }
    return keys;
  }
}
