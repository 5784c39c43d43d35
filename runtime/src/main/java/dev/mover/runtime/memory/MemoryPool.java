package dev.mover.runtime.memory;

import java.util.Arrays;

/**
 * Every consumer of a process's memory, with its guaranteed and its maximum percentage of the heap.
 *
 * <p>The guarantees add up to less than the {@linkplain #CAPACITY_PERCENT capacity}. The pools
 * compete for the remainder, so their maximums are never reached together.
 *
 * <p>A thread that holds a reservation may wait only for a pool that is declared later.
 */
public enum MemoryPool {
  HTTP_CONNECTIONS(0, 40, "HTTP connections and the heads of their requests"),
  /** Nothing waits for it. */
  SSH_CONNECTIONS(0, 25, "buffers of SSH connections"),
  HTTP_BODIES(1, 25, "request bodies of git and API clients"),
  /** Nothing waits for it: a response that does not fit goes to the disk. */
  GIT_RESPONSES(0, 12, "packs and ref listings that a gateway withholds or caches"),
  NBD_CONNECTIONS(0, 25, "stream buffers of NBD connections"),
  /** With a heap of 512 MiB, the longest request fits beside one unavailable namespace. */
  NBD_PAYLOADS(1, 32, "payloads of NBD requests and replies"),
  RPC_QUEUES(1, 8, "calls that wait for a handler thread"),
  TRANSFER_BUFFERS(2, 12, "buffers of copies between nodes"),
  SENT_PIECES(0, 10, "pieces of copies that other nodes have yet to receive"),
  SERVED_PIECES(1, 10, "pieces of copies that are being read and sent"),
  FETCH_REQUESTS(0, 24, "the wants and haves of large fetches"),
  RESPONSES(2, 20, "responses to fetches and API requests"),
  RESPONSE_OBJECTS(0, 10, "objects that are decoded for fetch responses"),
  VOLUME_READS(1, 16, "volume data that is being read and sent to gateways"),
  PREPARED_WRITES(2, 16, "validated writes that wait for their commit"),
  CONNECTIVITY_CHECKS(0, 10, "traversals of whole repositories by the sweep and the scrub"),
  /** Its holders wait for no client and no other node, so its queue always advances. */
  WORK(4, 54, "validation of pushes, enumeration of fetches, large ref updates and pack merges"),
  PROPOSALS(2, 12, "commands that wait for their commit"),
  LOG(3, 10, "cached log entries and messages between members"),
  PENDING_CHANGES(2, 12, "committed changes that replicas have not applied"),
  MOVE_JOURNALS(1, 12, "recent changes of copies that are moving"),
  UNFLUSHED_CHANGES(5, 40, "applied changes that wait for a checkpoint"),
  VOLUME_WRITEBACK(1, 25, "applied volume writes that the images do not have yet"),
  VOLUME_IO_BUFFERS(0, 8, "native buffers for the files of volumes"),
  OPEN_REPLICAS(2, 12, "open replicas"),
  RECEIPTS(2, 12, "receipts of recent writes"),
  BLOCK_CACHE(6, 6, "cached blocks of pack files"),
  /** The entries of {@link MemoryCache}, which are evicted when another pool needs the space. */
  CACHE(3, 30, "cached refs and pack indexes");

  /** The rest of the heap is for the garbage collector, copy records, routes and connections. */
  static final int CAPACITY_PERCENT = 85;

  final int guaranteedPercent;
  final int maxPercent;
  private final String description;

  MemoryPool(int guaranteedPercent, int maxPercent, String description) {
    this.guaranteedPercent = guaranteedPercent;
    this.maxPercent = maxPercent;
    this.description = description;
  }

  /** Returns what the guarantees of the other pools leave of the capacity. */
  int getObtainablePercent() {
    return CAPACITY_PERCENT
        + guaranteedPercent
        - Arrays.stream(values()).mapToInt(pool -> pool.guaranteedPercent).sum();
  }

  public String getDescription() {
    return description;
  }
}
