package dev.mover.faults.load;

import com.google.common.collect.Maps;
import dev.mover.bench.resource.PackVerifier;
import dev.mover.faults.history.Operation;
import dev.mover.faults.history.Outcome;
import dev.mover.faults.history.Violation;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Lists the refs and makes a shallow clone several times at once, as CI jobs do after a push. Equal
 * requests then meet in a gateway's cache, and different ones reach followers.
 */
record CloneBurstClient(ClientContext context, Resource resource, Consumer<Violation> violations) {
  private static final int JOB_COUNT = 6;

  void runBurst() throws IOException {
    ParallelTasks.runAll(
        Stream.generate(context::forkContext).limit(JOB_COUNT).toList(), JOB_COUNT, this::runJob);
  }

  private void runJob(ClientContext job) throws IOException {
    List<ObjectId> tips = List.copyOf(listRefs(job.selectGateway()).values());
    if (!tips.isEmpty()) {
      cloneCommit(job.selectGateway(), job.selectItem(tips));
    }
  }

  private Map<String, ObjectId> listRefs(Gateway gateway) throws IOException {
    long startMicros = context.history().getTimeMicros();
    try {
      Map<String, ObjectId> refs = gateway.git().listRefsStreamed(resource.name());
      Operation read =
          new Operation.RefRead(Map.copyOf(Maps.transformValues(refs, ObjectId::name)));
      recordCall(startMicros, gateway, read, Outcome.OK, "");
      return refs;
    } catch (IOException e) {
      Outcome outcome = RepositoryClient.classifyFailure(e);
      recordCall(startMicros, gateway, new Operation.RefRead(Map.of()), outcome, e.toString());
      throw e;
    }
  }

  private void cloneCommit(Gateway gateway, ObjectId tip) throws IOException {
    Operation fetch = new Operation.Fetch(tip.name());
    long startMicros = context.history().getTimeMicros();
    try {
      PackVerifier.findShallowDefect(gateway.git().fetchShallowPack(resource.name(), tip), tip)
          .ifPresent(
              defect ->
                  violations.accept(
                      new Violation(
                          Violation.Promise.DURABLE_WRITES,
                          "a clone of %s in %s: %s"
                              .formatted(tip.name(), resource.name(), defect))));
    } catch (IOException e) {
      Outcome outcome = RepositoryClient.classifyFetchFailure(e);
      recordCall(startMicros, gateway, fetch, outcome, e.toString());
      throw e;
    }
    recordCall(startMicros, gateway, fetch, Outcome.OK, "");
  }

  private void recordCall(
      long startMicros, Gateway gateway, Operation operation, Outcome outcome, String detail) {
    context
        .history()
        .recordCall(
            startMicros, resource.getHistoryKey(), gateway.id(), operation, outcome, detail);
  }
}
