package dev.mover.protocol.directory;

import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.Route;
import java.util.Map;
import java.util.TreeMap;

/** Accumulates what records contribute to the counts of namespaces, with a sign of 1 or -1. */
final class NamespaceCounts {
  private record Delta(
      int resources,
      int copies,
      int inboundMoves,
      int retiringMoves,
      long reservedBytes,
      long arrivedBytes) {
    static final Delta ZERO = new Delta(0, 0, 0, 0, 0, 0);

    Delta add(Delta other) {
      return new Delta(
          resources + other.resources,
          copies + other.copies,
          inboundMoves + other.inboundMoves,
          retiringMoves + other.retiringMoves,
          reservedBytes + other.reservedBytes,
          arrivedBytes + other.arrivedBytes);
    }
  }

  private final Map<String, Delta> deltas = new TreeMap<>();

  void addResource(ResourceRecord resource, int sign) {
    for (CopyLocation copy : resource.getCopiesList()) {
      addDelta(
          copy.getRoute(),
          new Delta(copy.getRole() == CopyLocation.Role.CURRENT ? sign : 0, sign, 0, 0, 0, 0));
    }
  }

  void addMove(MoveRecord move, int sign) {
    if (Moves.isOpen(move)) {
      addDelta(move.getDestination(), new Delta(0, 0, sign, 0, sign * move.getReservedBytes(), 0));
    } else if (Moves.isUnfinished(move)) {
      addDelta(move.getSource(), new Delta(0, 0, 0, sign, 0, 0));
    }
    if (move.getCommitted()) {
      addDelta(move.getDestination(), new Delta(0, 0, 0, 0, 0, sign * move.getReservedBytes()));
    }
  }

  void applyTo(Table<NamespaceRecord> namespaces) {
    deltas.values().removeIf(Delta.ZERO::equals);
    deltas.forEach(
        (name, delta) -> {
          NamespaceRecord namespace = namespaces.get(name);
          namespaces.put(
              name,
              namespace.toBuilder()
                  .setResourceCount(namespace.getResourceCount() + delta.resources())
                  .setCopyCount(namespace.getCopyCount() + delta.copies())
                  .setInboundMoveCount(namespace.getInboundMoveCount() + delta.inboundMoves())
                  .setRetiringMoveCount(namespace.getRetiringMoveCount() + delta.retiringMoves())
                  .setReservedBytes(namespace.getReservedBytes() + delta.reservedBytes())
                  .setArrivedBytes(namespace.getArrivedBytes() + delta.arrivedBytes())
                  .build());
        });
  }

  private void addDelta(Route route, Delta delta) {
    deltas.merge(route.getNamespace(), delta, Delta::add);
  }
}
