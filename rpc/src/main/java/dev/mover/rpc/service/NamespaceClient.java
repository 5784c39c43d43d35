package dev.mover.rpc.service;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import dev.mover.protocol.CommandResult;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyIds;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryBackup;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceCommand;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.NodeAddress;
import dev.mover.protocol.ReadBackupRequest;
import dev.mover.protocol.ReadBackupResponse;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.recovery.NamespaceLeader;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.RpcMethod;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.client.RpcClient;
import dev.mover.runtime.concurrent.ParallelTasks;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another group's calls to the leader of one namespace. A failure names the namespace. */
public final class NamespaceClient implements NamespaceLeader {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceClient.class);

  /** Longer than an election. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private static final int PAGE_SIZE = 1_000;

  /** Each request reads the whole file of tombstones. */
  private static final int MAX_RESOURCE_ID_COUNT = 10_000;

  private final String name;
  private final List<String> addresses;
  private final GroupClient group;

  public NamespaceClient(RpcClient client, NamespaceRecord namespace) {
    this(namespace, new GroupClient(client, () -> listAddresses(namespace)));
  }

  public NamespaceClient(NamespaceRecord namespace, GroupClient group) {
    this.addresses = listAddresses(namespace);
    this.name = namespace.getName();
    this.group = group;
  }

  private static List<String> listAddresses(NamespaceRecord namespace) {
    return namespace.getMembersList().stream().map(NodeAddress::getAddress).toList();
  }

  public String getName() {
    return name;
  }

  @Override
  public CopyRecord executeCommand(NamespaceCommand command) throws IOException {
    return callLeader(StorageMethods.EXECUTE, command).getRecord();
  }

  public CopyRecord readCopy(CopyId id) throws IOException {
    return callLeader(StorageMethods.GET_COPIES, CopyIds.newBuilder().addIds(id).build())
        .getRecords(0);
  }

  @Override
  public List<CopyRecord> findCopies(Set<String> resourceIds) throws IOException {
    List<CopyRecord> found = new ArrayList<>();
    for (List<String> ids : Iterables.partition(resourceIds, MAX_RESOURCE_ID_COUNT)) {
      forEachPage(
          ListCopiesRequest.newBuilder().addAllResourceIds(ids),
          page ->
              page.stream()
                  .filter(copy -> resourceIds.contains(copy.getId().getResourceId()))
                  .forEach(found::add));
    }
    return found;
  }

  public void forEachPage(
      ListCopiesRequest.Builder request, ParallelTasks.Action<List<CopyRecord>> action)
      throws IOException {
    while (true) {
      ListCopiesResponse page = listCopies(request);
      action.run(page.getRecordsList());
      if (!page.getHasMore()) {
        return;
      }
      request.setAfter(page.getRecordsList().getLast().getId());
    }
  }

  public ListCopiesResponse listCopies(ListCopiesRequest.Builder request) throws IOException {
    return callLeader(StorageMethods.LIST_COPIES, request.setLimit(PAGE_SIZE).build());
  }

  public List<String> getMemberAddresses() {
    return addresses;
  }

  /** A member that does not answer lists nothing, so that a majority is enough for a rebuild. */
  public ListCopiesResponse listPendingDeletions(
      String address, ListCopiesRequest.Builder request) {
    try {
      return group
          .getRpcClient()
          .call(
              address,
              StorageMethods.LIST_PENDING_DELETIONS,
              request.setLimit(PAGE_SIZE).build(),
              CALL_TIMEOUT);
    } catch (RpcException e) {
      LOG.warn("The pending deletions of {} in {} are unknown: {}", address, name, e.getMessage());
      return ListCopiesResponse.getDefaultInstance();
    }
  }

  /** Returns the backup with all of its revocations. */
  @Override
  public ReadBackupResponse readBackup() throws IOException {
    ReadBackupResponse.Builder result = ReadBackupResponse.newBuilder();
    ReadBackupRequest.Builder request = ReadBackupRequest.newBuilder();
    while (true) {
      ReadBackupResponse page = callLeader(StorageMethods.READ_BACKUP, request.build());
      List<String> tokenIds = page.getBackup().getRevokedTokenIdsList();
      if (tokenIds.isEmpty()) {
        DirectoryBackup.Builder backup =
            result.getBackupBuilder().setConfiguration(page.getBackup().getConfiguration());
        return page.toBuilder().setBackup(backup).build();
      }
      result.getBackupBuilder().addAllRevokedTokenIds(tokenIds);
      request.setAfterTokenId(tokenIds.getLast());
    }
  }

  public void storeRevocations(List<String> tokenIds) throws IOException {
    for (List<String> page : Lists.partition(tokenIds, PAGE_SIZE)) {
      storeBackup(DirectoryBackup.newBuilder().addAllRevokedTokenIds(page));
    }
  }

  public List<SshKey> readSshKeys() throws IOException {
    List<SshKey> keys = new ArrayList<>();
    ReadBackupRequest.Builder request = ReadBackupRequest.newBuilder();
    do {
      request.setAfterSshKeyFingerprint(keys.isEmpty() ? "" : keys.getLast().getFingerprint());
    } while (keys.addAll(
        callLeader(StorageMethods.READ_BACKUP, request.build()).getBackup().getSshKeysList()));
    return keys;
  }

  public void storeSshKeys(List<SshKey> keys) throws IOException {
    for (List<SshKey> page : Lists.partition(keys, PAGE_SIZE)) {
      storeBackup(DirectoryBackup.newBuilder().addAllSshKeys(page));
    }
  }

  public void storeConfiguration(DirectoryBackup.Configuration configuration) throws IOException {
    storeBackup(DirectoryBackup.newBuilder().setConfiguration(configuration));
  }

  private void storeBackup(DirectoryBackup.Builder backup) throws IOException {
    CommandResult result =
        callLeader(
            StorageMethods.EXECUTE, NamespaceCommand.newBuilder().setStoreBackup(backup).build());
    if (!result.getRejection().isEmpty()) {
      throw new IOException("namespace " + name + " refuses the backup: " + result.getRejection());
    }
  }

  private <Q extends MessageLite, R extends MessageLite> R callLeader(
      RpcMethod<Q, R> method, Q request) throws IOException {
    try {
      return group.call(method, request, CALL_TIMEOUT);
    } catch (RpcException e) {
      throw new IOException("namespace " + name + " does not answer: " + e.getMessage(), e);
    }
  }
}
