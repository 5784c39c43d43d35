package dev.mover.protocol.namespace;

import com.google.protobuf.ByteString;
import dev.mover.protocol.Receipt;
import dev.mover.protocol.ReceiptHistory;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The receipts of a copy's recent writes, which make a replayed request apply at most once.
 *
 * <p>Eviction is safe at any time. A request names a version that the resource had reached before
 * its first attempt; if a receipt above that version has been evicted, the request is refused.
 */
public final class ReceiptLog {
  private static final int MAX_BYTES = 2 << 20;
  private static final int OBJECT_BYTES_PER_RECEIPT = 140;

  private final LinkedHashMap<ByteString, Receipt> receiptsByRequestId = new LinkedHashMap<>();
  private long evictedVersion;
  private long latestVersion;
  private long versionAtLastEviction;
  private long sizeBytes;

  /** The sum of {@link #estimateHeapBytes} over this log and others. */
  private AtomicLong totalHeapBytes;

  ReceiptLog(ReceiptHistory history) {
    this(history, new AtomicLong());
  }

  ReceiptLog(ReceiptHistory history, AtomicLong totalHeapBytes) {
    this.totalHeapBytes = totalHeapBytes;
    evictedVersion = history.getEvictedVersion();
    history.getReceiptsList().forEach(this::addReceipt);
  }

  public synchronized Optional<Receipt> findReceipt(ByteString requestId) {
    return Optional.ofNullable(receiptsByRequestId.get(requestId));
  }

  /** Returns whether no receipt above {@code version} has been evicted. */
  public synchronized boolean isCompleteAfter(long version) {
    return evictedVersion <= version;
  }

  /** Returns the receipts up to {@code version}. */
  public synchronized ReceiptHistory getHistory(long version) {
    ReceiptHistory.Builder history =
        ReceiptHistory.newBuilder().setEvictedVersion(Math.min(evictedVersion, version));
    for (Receipt receipt : receiptsByRequestId.values()) {
      if (receipt.getVersion() <= version) {
        history.addReceipts(receipt);
      }
    }
    return history.build();
  }

  synchronized long estimateHeapBytes() {
    return sizeBytes + (long) receiptsByRequestId.size() * OBJECT_BYTES_PER_RECEIPT;
  }

  /** Stops counting this log, which a concurrent eviction may still use. */
  synchronized void removeFromTotal() {
    totalHeapBytes.addAndGet(-estimateHeapBytes());
    totalHeapBytes = new AtomicLong();
  }

  synchronized void addReceipt(Receipt receipt) {
    while (sizeBytes > MAX_BYTES) {
      evictOldest();
    }
    long previousBytes = estimateHeapBytes();
    receiptsByRequestId.put(receipt.getRequestId(), receipt);
    sizeBytes += receipt.getSerializedSize();
    totalHeapBytes.addAndGet(estimateHeapBytes() - previousBytes);
    latestVersion = receipt.getVersion();
  }

  synchronized void evictOldReceipts() {
    while (evictedVersion < versionAtLastEviction && !receiptsByRequestId.isEmpty()) {
      evictOldest();
    }
    versionAtLastEviction = latestVersion;
  }

  /** Like {@link #evictOldReceipts}, but keeps the receipt of the latest write. */
  synchronized void evictSupersededReceipts() {
    while (evictedVersion < versionAtLastEviction && receiptsByRequestId.size() > 1) {
      evictOldest();
    }
    versionAtLastEviction = latestVersion;
  }

  private void evictOldest() {
    Receipt oldest = receiptsByRequestId.sequencedValues().removeFirst();
    evictedVersion = oldest.getVersion();
    sizeBytes -= oldest.getSerializedSize();
    totalHeapBytes.addAndGet(-oldest.getSerializedSize() - OBJECT_BYTES_PER_RECEIPT);
  }
}
