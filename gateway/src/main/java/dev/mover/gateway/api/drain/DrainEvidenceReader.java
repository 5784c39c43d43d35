package dev.mover.gateway.api.drain;

import com.google.common.base.Stopwatch;
import dev.mover.directory.DirectoryClient;
import dev.mover.directory.Topology;
import dev.mover.protocol.CopyId;
import dev.mover.protocol.CopyRecord;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.ListCopiesRequest;
import dev.mover.protocol.ListCopiesResponse;
import dev.mover.protocol.NamespaceRecord;
import dev.mover.protocol.ReconcileRequest;
import dev.mover.protocol.ResourceRecord;
import dev.mover.protocol.RunSweepResponse;
import dev.mover.protocol.SweepRecord;
import dev.mover.protocol.directory.Resources;
import dev.mover.protocol.namespace.Copies;
import dev.mover.protocol.plan.DrainEvidence;
import dev.mover.protocol.plan.NamespaceContents;
import dev.mover.rpc.RpcException;
import dev.mover.rpc.client.GroupClient;
import dev.mover.rpc.service.StorageMethods;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Reads the log and the disks of a drained namespace. Thread-safe. */
final class DrainEvidenceReader {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int PAGE_SIZE = 2_000;

  /** A listing that takes longer is reused, so that polling it occupies a fifth of the time. */
  private static final Duration REUSE_THRESHOLD = Duration.ofMillis(500);

  private static final int REUSE_FACTOR = 4;

  private record CachedListing(DrainEvidence listing, long expiryNanos) {}

  private final DirectoryClient directory;
  private final Topology topology;
  private final Map<String, CachedListing> cachedListings = new ConcurrentHashMap<>();

  DrainEvidenceReader(DirectoryClient directory, Topology topology) {
    this.directory = directory;
    this.topology = topology;
  }

  /** A scan is never reused, since it can give the verdict EMPTY. */
  DrainEvidence readEvidence(NamespaceRecord namespace, SweepRecord latestSweep)
      throws IOException {
    cachedListings.values().removeIf(cached -> System.nanoTime() - cached.expiryNanos() > 0);
    try {
      return namespace.getCopyCount() == 0
          ? new DrainEvidence.Scan(scanContents(topology.getClient(namespace.getName())))
          : getListing(namespace, latestSweep);
    } catch (RpcException e) {
      return new DrainEvidence.Failure(String.valueOf(e.getMessage()));
    }
  }

  private static NamespaceContents scanContents(GroupClient group) throws RpcException {
    NamespaceContents contents = NamespaceContents.forRemoval();
    // Any record is an obstacle, so the first page decides.
    contents.addRecords(
        group.call(
            StorageMethods.LIST_COPIES, ListCopiesRequest.getDefaultInstance(), CALL_TIMEOUT));
    ReconcileRequest scan =
        ReconcileRequest.newBuilder().setScanDirectories(true).setSkipDeletions(true).build();
    contents.addScan(group.call(StorageMethods.RECONCILE, scan, CALL_TIMEOUT));
    return contents;
  }

  SweepRecord readLatestSweep() throws IOException {
    DirectoryQuery latest =
        DirectoryQuery.newBuilder().setTable(DirectoryQuery.Table.SWEEPS).setLimit(1).build();
    return directory.query(latest).getSweepsList().stream()
        .findFirst()
        .orElse(SweepRecord.getDefaultInstance());
  }

  private DrainEvidence getListing(NamespaceRecord namespace, SweepRecord sweep)
      throws IOException {
    String key = namespace.getName() + "/" + sweep.getId();
    CachedListing cached = cachedListings.get(key);
    if (cached != null) {
      return cached.listing();
    }
    Stopwatch listingTime = Stopwatch.createStarted();
    DrainEvidence listing = readListing(namespace.getName(), sweep);
    long expiryNanos = System.nanoTime() + REUSE_FACTOR * listingTime.elapsed().toNanos();
    if (listingTime.elapsed().compareTo(REUSE_THRESHOLD) > 0) {
      cachedListings.put(key, new CachedListing(listing, expiryNanos));
    }
    return listing;
  }

  private DrainEvidence readListing(String namespace, SweepRecord sweep) throws IOException {
    List<ResourceRecord> resources = listResourcesWithLeftovers(namespace);
    Map<CopyId, CopyRecord> records = new HashMap<>();
    long resourceBytes = 0;
    long oldCopyBytes = 0;
    ListCopiesRequest.Builder request =
        ListCopiesRequest.newBuilder().setIncludeSizes(true).setLimit(PAGE_SIZE);
    ListCopiesResponse page;
    do {
      page =
          topology
              .getClient(namespace)
              .call(StorageMethods.LIST_COPIES, request.build(), CALL_TIMEOUT);
      for (int index = 0; index < page.getRecordsCount(); index++) {
        CopyRecord copy = page.getRecords(index);
        request.setAfter(copy.getId());
        if (Copies.isCurrent(copy)) {
          resourceBytes += page.getSizeBytes(index);
        } else {
          oldCopyBytes += page.getSizeBytes(index);
          records.put(copy.getId(), copy);
        }
      }
    } while (page.getHasMore());
    return new DrainEvidence.Listing(
        records,
        resourceBytes,
        oldCopyBytes,
        resources,
        RunSweepResponse.parseFrom(sweep.getReport()).getKeptList());
  }

  private List<ResourceRecord> listResourcesWithLeftovers(String namespace) throws IOException {
    List<ResourceRecord> resources = new ArrayList<>();
    directory.forEachPage(
        DirectoryQuery.newBuilder()
            .setResourceSubset(DirectoryQuery.Subset.WITH_LEFTOVER_COPIES)
            .setLimit(PAGE_SIZE)
            .build(),
        page ->
            page.getResourcesList().stream()
                .filter(resource -> !Resources.listCopiesIn(resource, namespace).isEmpty())
                .forEach(resources::add));
    return resources;
  }
}
