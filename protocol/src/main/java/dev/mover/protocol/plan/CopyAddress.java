package dev.mover.protocol.plan;

import dev.mover.protocol.CopyId;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.Route;
import dev.mover.protocol.namespace.Copies;
import java.util.function.UnaryOperator;

/** A copy and its namespace; creates the steps that are sent to it. */
record CopyAddress(String namespace, CopyId id) {
  CopyAddress(String resourceId, Route route) {
    this(route.getNamespace(), Copies.createId(resourceId, route.getEpoch()));
  }

  Route getRoute() {
    return Route.newBuilder().setNamespace(namespace).setEpoch(id.getEpoch()).build();
  }

  Step createStep(UnaryOperator<NamespaceCommand.Builder> operation) {
    return new Step.Execute(
        namespace, operation.apply(NamespaceCommand.newBuilder().setCopy(id)).build());
  }

  Plan planCommand(UnaryOperator<NamespaceCommand.Builder> operation) {
    return Plan.runStep(createStep(operation));
  }

  Step createRead() {
    return new Step.ReadCopy(namespace, id);
  }

  Plan planRead() {
    return Plan.runStep(createRead());
  }

  Plan planDiscard() {
    return planCommand(
        command -> command.setDiscard(NamespaceCommand.Discard.getDefaultInstance()));
  }
}
