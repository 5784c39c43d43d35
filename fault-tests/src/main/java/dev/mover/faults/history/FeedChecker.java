package dev.mover.faults.history;

import dev.mover.faults.history.Operation.FeedRead;
import dev.mover.faults.history.Operation.RefWrite;
import dev.mover.faults.history.Violation.Promise;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Checks that the feed names the repository of each acknowledged push, or asks for a resync, by the
 * first page that began after the acknowledgement and reached the end. One client reads the pages.
 */
final class FeedChecker {
  private FeedChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    NavigableMap<Long, Call> pagesByEndMicros = new TreeMap<>();
    calls.stream()
        .filter(call -> call.operation() instanceof FeedRead && call.outcome() == Outcome.OK)
        .forEach(call -> pagesByEndMicros.put(call.endMicros(), call));
    calls.stream()
        .filter(FeedChecker::isAcknowledgedChange)
        .flatMap(push -> checkPush(push, pagesByEndMicros).stream())
        .findFirst()
        .ifPresent(violations);
  }

  /** The deletion of a ref that is already absent succeeds without a change. */
  private static boolean isAcknowledgedChange(Call call) {
    return call.outcome() == Outcome.OK
        && call.operation() instanceof RefWrite write
        && !write.newId().equals(Operation.ABSENT_REF);
  }

  private static Optional<Violation> checkPush(
      Call push, NavigableMap<Long, Call> pagesByEndMicros) {
    String resourceId = push.resource().substring(push.resource().indexOf('#') + 1);
    for (Call call : pagesByEndMicros.tailMap(push.startMicros()).values()) {
      FeedRead page = (FeedRead) call.operation();
      if (page.resync() || page.resourceIds().contains(resourceId)) {
        break;
      }
      if (page.complete() && call.startMicros() > push.endMicros()) {
        return Optional.of(
            new Violation(
                Promise.COMPLETE_FEED, "the feed has not reported %s by %s".formatted(push, call)));
      }
    }
    return Optional.empty();
  }
}
