package dev.mover.rpc.server;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * A round-robin queue over keys, with a limit on the running items of one key. An item runs from
 * its start until {@link #finishItem}. The caller bounds the size. Not thread-safe.
 */
public final class FairQueue<T> {
  private static final class KeyState<T> {
    final Deque<T> queuedItems = new ArrayDeque<>(1);
    int runningCount;

    boolean isUnused() {
      return runningCount == 0 && queuedItems.isEmpty();
    }
  }

  private final int maxRunningCountPerKey;
  private final Map<String, KeyState<T>> statesByKey = new HashMap<>();

  /** The keys that have a queued item and are below their limit. */
  private final SequencedSet<KeyState<T>> readyKeys = new LinkedHashSet<>();

  private int queuedCount;
  private int runningCount;

  public FairQueue(int maxRunningCountPerKey) {
    this.maxRunningCountPerKey = maxRunningCountPerKey;
  }

  public void addLast(String key, T item) {
    KeyState<T> state = statesByKey.computeIfAbsent(key, _ -> new KeyState<>());
    state.queuedItems.addLast(item);
    queuedCount++;
    appendIfReady(state);
  }

  /** Adds {@code item} before every other, and moves {@code key} before every other. */
  public void addFirst(String key, T item) {
    KeyState<T> state = statesByKey.computeIfAbsent(key, _ -> new KeyState<>());
    state.queuedItems.addFirst(item);
    queuedCount++;
    if (isReady(state)) {
      readyKeys.addFirst(state);
    }
  }

  /** Returns whether a key below its limit has a queued item. */
  public boolean hasReadyItem() {
    return !readyKeys.isEmpty();
  }

  /** Dequeues the next item. Requires {@link #hasReadyItem}. */
  public T startFirst() {
    return startItem(readyKeys.removeFirst());
  }

  /** Like {@link #startFirst}, but selects the key whose turn is last. */
  public T startLast() {
    return startItem(readyKeys.removeLast());
  }

  public void finishItem(String key) {
    KeyState<T> state = Objects.requireNonNull(statesByKey.get(key));
    state.runningCount--;
    runningCount--;
    if (state.isUnused()) {
      statesByKey.remove(key);
    }
    appendIfReady(state);
  }

  public List<T> listQueuedItems() {
    return statesByKey.values().stream().flatMap(state -> state.queuedItems.stream()).toList();
  }

  public void removeQueuedItems(Predicate<T> condition) {
    queuedCount = 0;
    for (KeyState<T> state : statesByKey.values()) {
      state.queuedItems.removeIf(condition);
      queuedCount += state.queuedItems.size();
    }
    readyKeys.removeIf(state -> !isReady(state));
    statesByKey.values().removeIf(KeyState::isUnused);
  }

  public int getRunningCount() {
    return runningCount;
  }

  /** Returns whether another item of {@code key} would have to wait for a running one. */
  public boolean isAtLimit(String key) {
    KeyState<T> state = statesByKey.get(key);
    return state != null && state.runningCount >= maxRunningCountPerKey;
  }

  public int getQueuedCount() {
    return queuedCount;
  }

  public int getQueuedCount(String key) {
    KeyState<T> state = statesByKey.get(key);
    return state == null ? 0 : state.queuedItems.size();
  }

  private T startItem(KeyState<T> state) {
    T item = state.queuedItems.removeFirst();
    queuedCount--;
    runningCount++;
    state.runningCount++;
    appendIfReady(state);
    return item;
  }

  private void appendIfReady(KeyState<T> state) {
    if (isReady(state)) {
      readyKeys.add(state);
    }
  }

  private boolean isReady(KeyState<T> state) {
    return !state.queuedItems.isEmpty() && state.runningCount < maxRunningCountPerKey;
  }
}
