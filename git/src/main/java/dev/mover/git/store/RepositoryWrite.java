package dev.mover.git.store;

import com.google.protobuf.ByteString;
import dev.mover.git.lfs.LfsCatalog;
import dev.mover.git.proto.Author;
import dev.mover.git.proto.PushOutcome;
import dev.mover.git.proto.ReflogRecord;
import dev.mover.git.proto.RepositoryChange;
import dev.mover.git.proto.WriteHeader;
import dev.mover.git.refs.ClientChanges;
import dev.mover.git.refs.RefState;
import dev.mover.protocol.FeatureLevel;
import dev.mover.protocol.ImportCondition;
import dev.mover.protocol.Payload;
import dev.mover.protocol.RefSet;
import dev.mover.protocol.namespace.PruneRules;
import dev.mover.storage.spi.InvalidRequestException;
import dev.mover.storage.spi.PayloadFiles;
import dev.mover.storage.spi.PreparedWrite;
import dev.mover.storage.spi.ProgressListener;
import dev.mover.storage.spi.RetryableException;
import dev.mover.storage.spi.WriteDecision;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A validated write to a repository: an operation, and what the reflog records about it. */
final class RepositoryWrite implements PreparedWrite {
  static final String UPGRADE_REASON =
      "every member of the namespace must run version 0.4.0; finish the upgrade first";

  /** An upper bound on HEAD's target, a subject and the fixed fields of a change. */
  private static final int MAX_OVERHEAD_BYTES = 4096;

  private final RepositoryOperation operation;
  private final Author author;
  private final ProgressListener progressListener;
  private final RepackGate.Ticket ticket;
  private final long validatedVersion;

  /** Set for an import. It has the records up to the write's preparation. */
  private final @Nullable ClientChanges clientChanges;

  private int featureLevel = FeatureLevel.MINIMUM;
  private ImportCondition importCondition = ImportCondition.getDefaultInstance();

  private RepositoryWrite(
      RepositoryOperation operation,
      Author author,
      ProgressListener progressListener,
      @Nullable ClientChanges clientChanges,
      RepackGate.Ticket ticket,
      long validatedVersion) {
    this.ticket = ticket;
    this.validatedVersion = validatedVersion;
    this.operation = operation;
    this.author = author;
    this.progressListener = progressListener;
    this.clientChanges = clientChanges;
  }

  /** Reads a write to its end, and does the validation that needs no lock. */
  static RepositoryWrite receive(
      WriteHeader header,
      InputStream input,
      AppliedState.View view,
      RepackGate.Ticket ticket,
      LfsCatalog lfsCatalog,
      PayloadFiles payloads,
      ProgressListener listener)
      throws IOException {
    view.reader().setProgressListener(listener);
    RepositoryOperation operation =
        switch (header.getOperationCase()) {
          case PUSH -> PreparedPush.receive(header, input, view, payloads);
          case IMPORT_PUSH ->
              PreparedImport.combine(header, PreparedPush.receive(header, input, view, payloads));
          case HEAD_TARGET -> PreparedHeadUpdate.parse(header, view.state().refState());
          case POLICY_UPDATE -> PreparedPolicyUpdate.parse(header.getPolicyUpdate());
          case REFLOG_RESTORE -> PreparedReflogRestore.parse(header.getReflogRestore());
          case LFS_UPLOAD ->
              PreparedLfsUpload.receive(header.getLfsUpload(), input, view, lfsCatalog, payloads);
          case LFS_REMOVAL -> PreparedLfsRemoval.prepare(header.getLfsRemoval(), view, payloads);
          case REPACK, OPERATION_NOT_SET ->
              throw new InvalidRequestException("unknown write operation");
        };
    ClientChanges clientChanges = null;
    if (header.hasImportPush()) {
      clientChanges = new ClientChanges();
      clientChanges.addRecords(view.openReflog());
    }
    return new RepositoryWrite(
        operation,
        header.getAuthor(),
        listener,
        clientChanges,
        ticket,
        view.state().versionedDigest().version());
  }

  @Override
  public void setContext(int groupFeatureLevel, ImportCondition condition) {
    featureLevel = groupFeatureLevel;
    importCondition = condition;
  }

  @Override
  public int getMaxBodyBytes() {
    return operation.getMaxContentBytes()
        + importCondition.getSerializedSize()
        + MAX_OVERHEAD_BYTES;
  }

  @Override
  public List<Payload> getPayloads() {
    return operation.getPayloads();
  }

  /** A write owns no files: payloads belong to the storage node once they are added. */
  @Override
  public void close() {
    ticket.close();
  }

  RepackGate.Ticket getTicket() {
    return ticket;
  }

  RefUpdateSize getUpdateSize() {
    return operation.getUpdateSize();
  }

  /** Tells the write's client that its decision is waiting for memory. */
  void reportProgress() throws IOException {
    progressListener.reportProgress();
  }

  /** Decides the write after the earlier ones of {@code batch}, and adds it to the batch. */
  WriteDecision decide(DecisionBatch batch) throws IOException {
    if (operation.usesStoredObjects()
        && !PruneRules.mayCommitPush(validatedVersion, batch.getPruneVersion())) {
      throw new RetryableException("the repository was pruned during the push");
    }
    if (operation instanceof PreparedLfsRemoval && batch.changesLfsIndex()) {
      throw new RetryableException("another write is changing the LFS index");
    }
    RefState current = batch.getRefState();
    RepositoryOperation.Result result = operation.decide(current);
    if (RepositoryState.hasMetadata(result.change()) && featureLevel < FeatureLevel.RELEASE_0_4) {
      result = RepositoryOperation.Result.ofRejection(UPGRADE_REASON, current);
    }
    if (result.change().getRestoredRecordsCount() > 0 && batch.extendsReflog()) {
      throw new RetryableException("another write is extending the reflog");
    }
    boolean changesHead = !result.refState().headTarget().equals(current.headTarget());
    boolean hasReflog =
        current.reflog().isStarted()
            || batch.extendsReflog()
            || (author.getStartsReflog() && featureLevel >= FeatureLevel.RELEASE_0_4);
    List<Long> nameHashes =
        hasReflog && clientChanges == null
            ? List.of()
            : ClientChanges.hashNames(result.updates(), changesHead);
    ReflogRecord.Builder record = ReflogRecord.newBuilder().setChangesHead(changesHead);
    if (clientChanges != null) {
      batch.addClientChanges(clientChanges);
      if (!admitImport(clientChanges, nameHashes, record)) {
        return WriteDecision.FENCED;
      }
    }
    RepositoryChange.Builder change = result.change().toBuilder();
    boolean resolvesRefs = record.getResolvesAllNames() || record.getResolvedNameHashesCount() > 0;
    if (hasReflog && (changesHead || resolvesRefs || !result.updates().isEmpty())) {
      change.setReflogRecord(
          record.setTimeMillis(batch.getTimeMillis()).setSubject(author.getSubject()));
    }
    batch.addWrite(change, result);
    ByteString warning =
        PushOutcome.newBuilder().setWarning(result.warning()).build().toByteString();
    return new WriteDecision(
        encodeBody(change),
        result.outcome().concat(warning),
        nameHashes,
        result.outcome().isEmpty() ? WriteDecision.Status.ACCEPTED : WriteDecision.Status.REJECTED);
  }

  /**
   * Returns false if the import would replace a client's change. Otherwise adds the refs that it
   * resolves to {@code record}. The first import resolves all, because its importer has checked the
   * earlier changes.
   */
  private boolean admitImport(
      ClientChanges changes, List<Long> nameHashes, ReflogRecord.Builder record) {
    RefSet resolved = importCondition.getResolvedRefs();
    record.setOrigin(ReflogRecord.Origin.IMPORT);
    if (importCondition.getExpectedWriteId().isEmpty() || resolved.getHasAllNames()) {
      record.setResolvesAllNames(true);
      return true;
    }
    record.addAllResolvedNameHashes(resolved.getNameHashesList());
    Set<Long> resolvedHashes = Set.copyOf(resolved.getNameHashesList());
    // An importer of version 0.2.0 sends no set, and compares only values.
    return !importCondition.hasResolvedRefs()
        || nameHashes.stream()
            .allMatch(hash -> resolvedHashes.contains(hash) || !changes.containsHash(hash));
  }

  static ByteString encodeBody(RepositoryChange.Builder change) {
    return change.build().getSerializedSize() == 0
        ? ByteString.EMPTY
        : ConnectivityProof.encodeValidatedChange(
            change
                .setFormatVersion(
                    RepositoryState.selectFormatVersion(RepositoryState.hasMetadata(change)))
                .build());
  }

  @Override
  public boolean needsSpace() {
    return true;
  }
}
