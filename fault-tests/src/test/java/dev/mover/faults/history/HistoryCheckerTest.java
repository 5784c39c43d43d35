package dev.mover.faults.history;

import static dev.mover.faults.history.Operation.ABSENT_REF;
import static dev.mover.faults.history.Outcome.NOT_FOUND;
import static dev.mover.faults.history.Outcome.OK;
import static dev.mover.faults.history.Outcome.REFUSED;
import static dev.mover.faults.history.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.history.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each test checks a valid history, then adds the call that breaks one promise. */
final class HistoryCheckerTest {
  private static final long SECOND_MICROS = 1_000_000;

  private final List<Call> calls = new ArrayList<>();

  @Test
  void detectsLostPush() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush("a", "b"), OK);
    assertViolation(createRefRead("a"), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsAPushThatTheReflogLacks() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createReflogRead("a"), OK);
    appendCall(createPush("a", "b"), OK);
    assertViolation(createReflogRead("a"), OK, Promise.COMPLETE_REFLOG);
  }

  @Test
  void detectsAReflogEntryOfARefusedPush() {
    appendCall(createPush(ABSENT_REF, "a"), UNKNOWN);
    appendCall(createPush("a", "b"), REFUSED);
    appendCall(createReflogRead("a"), OK);
    assertViolation(createReflogRead("a", "b"), OK, Promise.COMPLETE_REFLOG);
  }

  @Test
  void detectsAReflogThatShrinks() {
    appendCall(createPush(ABSENT_REF, "a"), UNKNOWN);
    appendCall(createReflogRead("a"), OK);
    assertViolation(createReflogRead(), OK, Promise.COMPLETE_REFLOG);
  }

  @Test
  void detectsAReflogEntryWithAnotherSubject() {
    appendCall(new Operation.PolicyProbe(Set.of(), "git", "other", "main", "a"), OK);
    assertViolation(createReflogRead("a"), OK, Promise.COMPLETE_REFLOG);
  }

  @Test
  void detectsALostLfsObject() {
    appendCall(new Operation.LfsWrite("a", 1, true), UNKNOWN);
    appendCall(new Operation.LfsWrite("b", 1, true), OK);
    appendCall(new Operation.LfsRead("", Set.of("b"), true), OK);
    assertViolation(new Operation.LfsRead("", Set.of("a"), true), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsAnLfsObjectThatDisappears() {
    appendCall(new Operation.LfsWrite("a", 1, true), UNKNOWN);
    appendCall(new Operation.LfsRead("a", Set.of("a"), true), OK);
    assertViolation(new Operation.LfsRead("a", Set.of(), true), OK, Promise.MONOTONIC_READS);
  }

  @Test
  void detectsAnLfsObjectWithoutAValidUpload() {
    appendCall(new Operation.LfsWrite("a", 1, false), UNKNOWN);
    appendCall(new Operation.LfsWrite("a", 1, true), REFUSED);
    assertViolation(new Operation.LfsRead("a", Set.of("a"), true), OK, Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsAnAcceptedLfsUploadOfWrongContent() {
    assertViolation(new Operation.LfsWrite("a", 1, false), OK, Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsAnLfsDownloadOfWrongContent() {
    appendCall(new Operation.LfsWrite("a", 1, true), OK);
    assertViolation(new Operation.LfsRead("a", Set.of("a"), false), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsALostPolicy() {
    appendCall(new Operation.PolicyWrite(1, Set.of()), UNKNOWN);
    appendCall(new Operation.PolicyWrite(2, Set.of()), OK);
    appendCall(new Operation.PolicyRead(1, Set.of()), OK);
    assertViolation(new Operation.PolicyRead(0, Set.of()), OK, Promise.ENFORCED_POLICY);
  }

  @Test
  void detectsAPushThatThePolicyForbids() {
    Set<Operation.Rule> rules = Set.of(Operation.Rule.READ_ONLY);
    appendCall(new Operation.PolicyWrite(1, rules), OK);
    appendCall(new Operation.PolicyRead(1, rules), OK);
    appendCall(new Operation.PolicyProbe(rules, "git", "user", "main", "a"), REFUSED);
    appendCall(new Operation.PolicyRead(1, rules), OK);
    appendCall(new Operation.PolicyProbe(rules, "git", "user", "main", "b"), OK);
    assertViolation(new Operation.PolicyRead(1, rules), OK, Promise.ENFORCED_POLICY);
  }

  @Test
  void detectsLostRef() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    assertViolation(new Operation.RefRead(Map.of()), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsMissingCommit() {
    appendCall(new Operation.Fetch("a"), UNKNOWN);
    assertViolation(new Operation.Fetch("a"), REFUSED, Promise.DURABLE_WRITES);
  }

  @Test
  void acceptsLateUnknownPushAndDetectsOlderReadAfterIt() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush("a", "b"), UNKNOWN);
    appendCall(createRefRead("a"), OK);
    appendCall(createRefRead("b"), OK);
    addCall(0, 100, createRefRead("a"), OK);
    assertViolation(createRefRead("a"), OK, Promise.MONOTONIC_READS);
  }

  @Test
  void detectsTwoPushesOntoOneValue() {
    addCall(0, 10, createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush(ABSENT_REF, "b"), UNKNOWN);
    assertViolation(createPush(ABSENT_REF, "c"), OK, Promise.SINGLE_WRITER);
  }

  @Test
  void detectsRefusedPushThatAppears() {
    appendCall(createPush(ABSENT_REF, "a"), REFUSED);
    assertViolation(createRefRead("a"), OK, Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsValueOfAnotherResource() {
    calls.add(new Call(0, 1, "other", "gateway", createPush(ABSENT_REF, "a"), OK, ""));
    assertViolation(createRefRead("a"), OK, Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsLostRefOfForcePushToTwoRefs() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    addCall(2, 3, new Operation.RefWrite("main", "a", "b", true, Map.of()), OK);
    addCall(2, 3, new Operation.RefWrite("topic", ABSENT_REF, "b", false, Map.of()), OK);
    appendCall(new Operation.RefRead(Map.of("main", "b", "topic", "b")), OK);
    assertViolation(
        new Operation.RefRead(Map.of("main", "a", "topic", "b")), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsDeletedRefThatReappears() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush("a", ABSENT_REF), OK);
    appendCall(new Operation.RefRead(Map.of()), OK);
    assertViolation(createRefRead("a"), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void acceptsLateUnknownDeletionAndDetectsOlderReadAfterIt() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush("a", ABSENT_REF), UNKNOWN);
    appendCall(createRefRead("a"), OK);
    appendCall(new Operation.RefRead(Map.of()), OK);
    assertViolation(createRefRead("a"), OK, Promise.MONOTONIC_READS);
  }

  @Test
  void detectsRefusedDeletionThatIsApplied() {
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(createPush("a", ABSENT_REF), REFUSED);
    assertViolation(new Operation.RefRead(Map.of()), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsAtomicPushWithoutItsDeletion() {
    appendCall(createAtomicPush(ABSENT_REF, "a", "a"), OK);
    appendCall(createPush("a", "b"), OK);
    appendCall(createAtomicPush("b", "c", ABSENT_REF), UNKNOWN);
    appendCall(new Operation.RefRead(Map.of("main", "b", "linked", "a")), OK);
    appendCall(createRefRead("c"), OK);
    assertViolation(
        new Operation.RefRead(Map.of("main", "c", "linked", "a")), OK, Promise.ATOMIC_WRITES);
  }

  @Test
  void detectsLinkedRefOfRefusedAtomicPush() {
    appendCall(createAtomicPush(ABSENT_REF, "a", "a"), REFUSED);
    assertViolation(new Operation.RefRead(Map.of("linked", "a")), OK, Promise.ATOMIC_WRITES);
  }

  @Test
  void acceptsOnlyOneOrderOfOverlappingWrites() {
    addCall(0, 1, new Operation.BlockWrite(1, 1, 4, 2, false, 1), OK);
    addCall(0, 1, new Operation.BlockWrite(1, 2, 4, 3, false, 1), OK);
    appendCall(new Operation.BlockRead(4, List.of(1L, 1L, 2L)), OK);
    assertViolation(createBlockRead(2), OK, Promise.ATOMIC_WRITES);
  }

  @Test
  void detectsReadWithPartOfConcurrentWrite() {
    addCall(0, 100, new Operation.BlockWrite(1, 1, 127, 2, false), OK);
    appendCall(new Operation.BlockRead(127, List.of(0L, 0L)), OK);
    assertViolation(new Operation.BlockRead(127, List.of(0L, 1L)), OK, Promise.ATOMIC_WRITES);
  }

  @Test
  void detectsReadThatCombinesTwoInstants() {
    addCall(1, 2, new Operation.BlockWrite(1, 1, 127, 1, false), OK);
    addCall(3, 4, new Operation.BlockWrite(1, 2, 128, 1, false), OK);
    addCall(0, 5, new Operation.BlockRead(127, List.of(1L, 0L)), OK);
    assertThat(findBrokenPromises()).isEmpty();
    addCall(0, 5, new Operation.BlockRead(127, List.of(0L, 2L)), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.ATOMIC_WRITES);
  }

  @Test
  void detectsDelayedBlockWriteThatOverwritesLaterWrite() {
    appendCall(createBlockWrite(1), UNKNOWN);
    appendCall(createBlockWrite(2), OK);
    assertViolation(createBlockRead(1), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void acceptsZerosOnlyAfterLatestTrim() {
    appendCall(createBlockWrite(1), OK);
    appendCall(new Operation.BlockWrite(1, 2, 0, 8, true), UNKNOWN);
    appendCall(createBlockRead(Operation.BlockRead.ZEROS), OK);
    appendCall(createBlockWrite(3), OK);
    assertViolation(createBlockRead(Operation.BlockRead.ZEROS), OK, Promise.DURABLE_WRITES);
  }

  @Test
  void detectsOlderBlockAfterNewerRead() {
    appendCall(createBlockWrite(1), OK);
    appendCall(createBlockWrite(2), UNKNOWN);
    appendCall(createBlockRead(2), OK);
    assertViolation(createBlockRead(1), OK, Promise.MONOTONIC_READS);
  }

  @Test
  void detectsPartlyAppliedBlockWrite() {
    appendCall(createBlockWrite(1), OK);
    appendCall(createBlockWrite(2), UNKNOWN);
    appendCall(new Operation.BlockRead(4, List.of(2L)), OK);
    assertViolation(createBlockRead(1), OK, Promise.MONOTONIC_READS);
  }

  @Test
  void detectsInvalidBlock() {
    assertViolation(
        createBlockRead(Operation.BlockRead.INVALID_DATA), OK, Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsWriteOfStaleAttachment() {
    appendCall(createBlockWrite(1), OK);
    appendCall(new Operation.Attach(2), OK);
    assertViolation(createBlockWrite(2), OK, Promise.SINGLE_WRITER);
  }

  @Test
  void detectsPurgeAfterAcknowledgedRestore() {
    appendCall(new Operation.SetDeleted(true), OK);
    appendCall(new Operation.RefRead(Map.of()), NOT_FOUND);
    appendCall(new Operation.SetDeleted(false), OK);
    assertViolation(new Operation.RefRead(Map.of()), NOT_FOUND, Promise.SAFE_CLEANUP);
  }

  @Test
  void acceptsMissingNameOnlyIfDeletable() {
    appendCall(new Operation.StartMove("a", "ns-1", false, true), NOT_FOUND);
    assertViolation(
        new Operation.StartMove("b", "ns-1", false, false), NOT_FOUND, Promise.SAFE_CLEANUP);
  }

  @Test
  void detectsLongHoldUnlessItsGatewayHasFault() {
    addCall(0, 40, createPush(ABSENT_REF, "a"), OK);
    addCall(1, 26, new Operation.Fault("SUSPEND", List.of("storage")), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.BOUNDED_PAUSE);
    addCall(1, 26, new Operation.Fault("SUSPEND", List.of("gateway")), OK);
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void detectsWriteAcknowledgedDuringPause() {
    addCall(1, 19, new Operation.Pause(List.of("storage"), true, 0), OK);
    addCall(0, 2, createPush(ABSENT_REF, "a"), OK);
    addCall(3, 20, createPush("a", "b"), OK);
    assertThat(findBrokenPromises()).isEmpty();
    assertThat(CutoverChecker.countEvents(calls)).containsEntry("EXPIRY_WITH_WAITING_WRITE", 1L);
    addCall(4, 5, createBlockWrite(1), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.SINGLE_WRITER);
  }

  @Test
  void detectsLongPauseUnlessItsNamespaceHasFaultAtTheExpiry() {
    addCall(0, 25, new Operation.Pause(List.of("storage"), true, 0), OK);
    addCall(1, 5, new Operation.Fault("SUSPEND", List.of("storage")), OK);
    addCall(15, 25, new Operation.Fault("SUSPEND", List.of("coordinator")), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.BOUNDED_PAUSE);
    addCall(15, 25, new Operation.Fault("SUSPEND", List.of("storage")), OK);
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void acceptsPauseOfUnavailableNamespaceOnlyAfterFault() {
    addCall(0, 25, new Operation.Pause(List.of("storage"), false, 24 * SECOND_MICROS), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.BOUNDED_PAUSE);
    addCall(1, 5, new Operation.Fault("KILL", List.of("storage")), OK);
    assertThat(findBrokenPromises()).isEmpty();
  }

  @Test
  void detectsDamageThatIsNotRepaired() {
    addCall(0, 40, new Operation.Corruption("storage", "data", 0), OK);
    assertThat(findBrokenPromises()).isEmpty();
    addCall(0, 121, new Operation.Corruption("storage", "data", 4096), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.EQUAL_REPLICAS);
  }

  @Test
  void acceptsLostMoveButNoLostNameAfterRebuild() {
    addCall(2, 3, new Operation.ApiRequest("/moves/1/revert", ""), NOT_FOUND);
    assertThat(findBrokenPromises()).containsExactly(Promise.SAFE_CLEANUP);
    addCall(0, 1, new Operation.Fault("REBUILD_DIRECTORY", List.of("directory")), OK);
    assertViolation(
        new Operation.StartMove("a", "ns-1", false, false), NOT_FOUND, Promise.SAFE_CLEANUP);
  }

  @Test
  void acceptsSkippedSourcePushAndDetectsTheLossOfTheLastOne() {
    addSourcePush(0, 1, createPush(ABSENT_REF, "a"), UNKNOWN);
    addSourcePush(2, 3, createPush("a", "b"), UNKNOWN);
    addSourcePush(4, 5, createPush("b", "c"), UNKNOWN);
    addCall(41, 42, createRefRead("b"), OK);
    addSourcePush(4, 50, createPush("b", "c"), OK);
    assertThat(findBrokenPromises()).isEmpty();
    addCall(51, 52, createRefRead("b"), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.DURABLE_WRITES);
  }

  @Test
  void detectsImportOfAPushThatTheSourceRefused() {
    addSourcePush(0, 1, createPush(ABSENT_REF, "a"), REFUSED);
    addCall(2, 3, createRefRead("a"), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.NO_PHANTOM_WRITES);
  }

  @Test
  void detectsFollowerThatRewindsARef() {
    addSourcePush(0, 1, createPush(ABSENT_REF, "a"), UNKNOWN);
    addSourcePush(2, 3, createPush("a", "b"), UNKNOWN);
    addCall(4, 5, createRefRead("b"), OK);
    addCall(6, 7, createRefRead("a"), OK);
    assertThat(findBrokenPromises()).containsExactly(Promise.MONOTONIC_READS);
  }

  @Test
  void detectsPushThatTheFeedOmits() {
    appendCall(new Operation.FeedRead(Set.of("resource"), false, true), OK);
    appendCall(createPush(ABSENT_REF, "a"), OK);
    appendCall(new Operation.FeedRead(Set.of("other"), false, false), OK);
    assertViolation(new Operation.FeedRead(Set.of(), false, true), OK, Promise.COMPLETE_FEED);
  }

  @Test
  void acceptsFeedThatReportsAPushBeforeItsAcknowledgementOrAsksForAResync() {
    addCall(0, 5, createPush(ABSENT_REF, "a"), OK);
    addCall(1, 2, new Operation.FeedRead(Set.of(), false, true), OK);
    addCall(3, 4, new Operation.FeedRead(Set.of("resource"), false, false), OK);
    addCall(6, 7, new Operation.FeedRead(Set.of(), false, true), OK);
    appendCall(createPush("a", "b"), OK);
    appendCall(new Operation.FeedRead(Set.of(), true, true), OK);
    assertThat(findBrokenPromises()).isEmpty();
  }

  private void addSourcePush(long startSeconds, long endSeconds, Operation push, Outcome outcome) {
    calls.add(
        new Call(
            startSeconds * SECOND_MICROS,
            endSeconds * SECOND_MICROS,
            "resource",
            "",
            push,
            outcome,
            ""));
  }

  private void assertViolation(Operation operation, Outcome outcome, Promise expected) {
    assertThat(findBrokenPromises()).isEmpty();
    appendCall(operation, outcome);
    assertThat(findBrokenPromises()).containsExactly(expected);
  }

  private List<Promise> findBrokenPromises() {
    return HistoryChecker.findViolations(calls).stream().map(Violation::promise).toList();
  }

  private void appendCall(Operation operation, Outcome outcome) {
    addCall(2L * calls.size(), 2L * calls.size() + 1, operation, outcome);
  }

  private void addCall(long startSeconds, long endSeconds, Operation operation, Outcome outcome) {
    calls.add(
        new Call(
            startSeconds * SECOND_MICROS,
            endSeconds * SECOND_MICROS,
            "resource",
            "gateway",
            operation,
            outcome,
            ""));
  }

  private static Operation createPush(String oldId, String newId) {
    return new Operation.RefWrite("main", oldId, newId, false, Map.of());
  }

  private static Operation createAtomicPush(String oldId, String newId, String linkedId) {
    return new Operation.RefWrite("main", oldId, newId, false, Map.of("linked", linkedId));
  }

  private static Operation createReflogRead(String... ids) {
    return new Operation.ReflogRead(
        IntStream.range(0, ids.length)
            .mapToObj(
                index ->
                    new Operation.ReflogRead.Entry(
                        index,
                        index + 1,
                        0,
                        "user",
                        "main",
                        index == 0 ? ABSENT_REF : ids[index - 1],
                        ids[index],
                        "CLIENT"))
            .toList());
  }

  private static Operation createRefRead(String id) {
    return new Operation.RefRead(Map.of("main", id));
  }

  private static Operation createBlockWrite(long sequence) {
    return new Operation.BlockWrite(1, sequence, 4, 2, false);
  }

  private static Operation createBlockRead(long sequence) {
    return new Operation.BlockRead(5, List.of(sequence));
  }
}
