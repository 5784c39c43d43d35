package dev.mover.gateway.api.resource;

import dev.mover.directory.DirectoryClient;
import dev.mover.gateway.api.client.DirectoryCalls;
import dev.mover.gateway.api.request.ApiRequest;
import dev.mover.gateway.http.HttpError;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryCommand.ReserveName;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.namespace.Copies;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.service.NamespaceLocator;
import dev.mover.rpc.service.StorageMethods;
import dev.mover.runtime.concurrent.ParallelTasks;
import dev.mover.runtime.failure.Failpoints;
import dev.mover.runtime.time.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates resources in batches: reserve the names, create the copies, commit the names. A failure
 * after the first step leaves a reservation, which a coordinator commits or aborts.
 */
public final class ResourceCreator {
  private static final Duration CREATE_TIMEOUT = Duration.ofSeconds(15);
  private static final int CONCURRENCY = 128;

  /** The progress of one resource; each step skips a creation that has failed. */
  public static final class Creation {
    private final ReserveName reservation;
    private ResourceRecord resource = ResourceRecord.getDefaultInstance();
    private @Nullable HttpError failure;

    /** The namespace's history number, as it was known before {@link #resource} was read. */
    private long historyNumber;

    private boolean needsCopy = true;

    private Creation(ReserveName reservation) {
      this.reservation = reservation;
    }

    String getName() {
      return reservation.getName();
    }

    public ResourceRecord getResourceOrThrow() throws HttpError {
      if (failure != null) {
        throw failure;
      }
      return resource;
    }

    private boolean isPending() {
      return needsCopy && failure == null;
    }

    private void recordResult(DirectoryResult result) {
      resource = result.getResource();
      historyNumber = Math.max(historyNumber, result.getHistoryNumber());
      try {
        DirectoryCalls.checkAccepted(result);
      } catch (HttpError e) {
        failure = e;
      }
    }
  }

  private final DirectoryClient directory;
  private final NamespaceLocator namespaces;
  private final Deadline deadline;

  public ResourceCreator(DirectoryClient directory, NamespaceLocator namespaces) {
    this(directory, namespaces, Deadline.NONE);
  }

  private ResourceCreator(
      DirectoryClient directory, NamespaceLocator namespaces, Deadline deadline) {
    this.directory = directory;
    this.namespaces = namespaces;
    this.deadline = deadline;
  }

  /** Returns a creator whose steps together wait until {@code deadline}. */
  ResourceCreator withDeadline(Deadline deadline) {
    return new ResourceCreator(directory.withDeadline(deadline), namespaces, deadline);
  }

  public List<Creation> createResources(ApiRequest request, List<ReserveName> reservations)
      throws IOException {
    List<Creation> creations = reserveAndCreate(request, reservations);
    executeStep(
        creations,
        creation ->
            request
                .createCommand()
                .setCommitCreate(
                    DirectoryCommand.CommitCreate.newBuilder()
                        .setResourceId(creation.resource.getId())));
    return creations;
  }

  /** Reserves and stages a fork. A coordinator fills and commits it. */
  ResourceRecord beginFork(ApiRequest request, ReserveName reservation) throws IOException {
    return reserveAndCreate(request, List.of(reservation)).getFirst().getResourceOrThrow();
  }

  private List<Creation> reserveAndCreate(ApiRequest request, List<ReserveName> reservations)
      throws IOException {
    List<Creation> creations = reservations.stream().map(Creation::new).toList();
    Map<String, HttpError> failuresByNamespace = new ConcurrentHashMap<>();
    // Repeats only for a namespace with a recovery that the directory did not know of.
    for (List<Creation> pending = creations;
        !pending.isEmpty();
        pending = pending.stream().filter(Creation::isPending).toList()) {
      executeStep(
          pending, creation -> request.createCommand().setReserveName(creation.reservation));
      Failpoints.reach("gateway.after-reserve");
      ParallelTasks.runAllCalls(
          pending,
          CONCURRENCY,
          creation -> {
            if (creation.failure == null) {
              creation.failure = createCopy(creation, failuresByNamespace);
            }
          });
    }
    Failpoints.reach("gateway.after-create");
    return creations;
  }

  private void executeStep(
      List<Creation> creations, Function<Creation, DirectoryCommand.Builder> commandFactory)
      throws IOException {
    List<Creation> pending =
        creations.stream().filter(creation -> creation.failure == null).toList();
    if (pending.isEmpty()) {
      return;
    }
    List<DirectoryResult> results =
        directory.executeAll(
            pending.stream().map(commandFactory).map(DirectoryCommand.Builder::build).toList());
    for (int index = 0; index < pending.size(); index++) {
      pending.get(index).recordResult(results.get(index));
    }
  }

  /** Returns the failure, if any. A batch waits for an unavailable namespace only once. */
  private @Nullable HttpError createCopy(
      Creation creation, Map<String, HttpError> failuresByNamespace) {
    ResourceRecord resource = creation.resource;
    String namespace = resource.getRoute().getNamespace();
    if (failuresByNamespace.containsKey(namespace)) {
      return failuresByNamespace.get(namespace);
    }
    // No history accepts -1: the copy of a committed create must exist already.
    boolean isReserved = resource.getState() == ResourceRecord.State.RESERVED;
    NamespaceCommand.Builder command =
        NamespaceCommand.newBuilder()
            .setCopy(Copies.createId(resource.getId(), resource.getRoute().getEpoch()));
    boolean isFork = !creation.reservation.getForkSourceId().isEmpty();
    (isFork ? command.getStageForkBuilder() : command.getCreateBuilder())
        .setSpec(resource.getSpec())
        .setName(resource.getName())
        .setHistoryNumber(isReserved ? creation.historyNumber : -1);
    try {
      CommandResult result =
          namespaces
              .getClient(namespace)
              .call(
                  StorageMethods.EXECUTE,
                  command.build(),
                  deadline.computeCallTimeout(CREATE_TIMEOUT));
      CopyRecord copy = result.getRecord();
      creation.needsCopy = isReserved && copy.getHistoryNumber() > creation.historyNumber;
      creation.historyNumber = copy.getHistoryNumber();
      return creation.needsCopy
              || Copies.isCurrent(copy)
              || copy.hasSuccessor()
              || Copies.isUnfinishedFork(copy)
          ? null
          : HttpError.unavailable("the reservation of the name expired, please retry");
    } catch (RpcException e) {
      return failuresByNamespace.computeIfAbsent(
          namespace,
          _ ->
              HttpError.unavailable(
                  "namespace %s is unavailable (%s); the operation may have taken effect, and the resource may still be created"
                      .formatted(namespace, e.getMessage())));
    }
  }
}
