package dev.mover.faults.simulator;

import static dev.mover.faults.simulator.InvariantViolation.checkInvariant;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Change;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryResult;
import dev.mover.protocol.DrainRecord;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.WriteRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Checks the invariants after every entry of every log, and on every acknowledgement. */
final class SafetyChecker implements Checker {
  private final Map<String, ResourceModel> modelsByResourceId = new HashMap<>();
  private final Map<String, String> resourceIdsByName = new HashMap<>();
  private final Map<ByteString, WriteRequest> requestsById = new HashMap<>();
  private final Set<ByteString> refusedRequestIds = new HashSet<>();

  @Override
  public void recordRequest(WriteRequest request) {
    requestsById.put(request.getRequestId(), request);
  }

  @Override
  public long getCommittedVersion(String resourceId) {
    return getModel(resourceId).getVersion();
  }

  @Override
  public void checkEntry(NamespaceCommand command, CopyRecord record, CopyFiles files) {
    ResourceModel model = getModel(record.getId().getResourceId());
    for (Change change : command.getWrite().getChangesList()) {
      WriteRequest request = requestsById.get(change.getReceipt().getRequestId());
      model.checkWrite(record.getId(), change, Objects.requireNonNull(request));
      checkInvariant(
          !refusedRequestIds.contains(request.getRequestId()),
          "a write was applied after its refusal",
          request);
    }
    model.checkEntry(command, record, files);
  }

  @Override
  public void checkDirectoryResult(DirectoryResult result) {
    if (result.hasResource()) {
      checkResource(result.getResource());
    }
    if (result.hasMove()) {
      getModel(result.getMove().getResourceId()).checkMove(result.getMove());
    }
    DrainRecord drain = result.getDrain();
    checkInvariant(
        drain.getActiveCount() >= 0 && drain.getActiveCount() <= drain.getConcurrency(),
        "a drain's active count is outside its concurrency",
        drain);
  }

  @Override
  public void checkAcknowledged(String resourceId, WriteRequest request) {
    checkInvariant(
        getModel(resourceId).isApplied(request.getRequestId()),
        "an acknowledged write was not applied",
        request);
  }

  @Override
  public void checkRefused(String resourceId, WriteRequest request) {
    checkInvariant(
        !getModel(resourceId).isApplied(request.getRequestId()),
        "a refused write was applied",
        request);
    refusedRequestIds.add(request.getRequestId());
  }

  private void checkResource(ResourceRecord resource) {
    getModel(resource.getId()).checkResource(resource);
    if (resource.getState() != ResourceRecord.State.RELEASED) {
      String previousId =
          resourceIdsByName.put(resource.getName().toLowerCase(Locale.ROOT), resource.getId());
      if (previousId != null && !previousId.equals(resource.getId())) {
        getModel(previousId).recordNameRelease();
      }
    }
  }

  private ResourceModel getModel(String resourceId) {
    return modelsByResourceId.computeIfAbsent(resourceId, _ -> new ResourceModel());
  }
}
