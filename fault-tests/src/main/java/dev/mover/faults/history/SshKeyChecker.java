package dev.mover.faults.history;

import dev.mover.faults.history.Operation.ReflogRead;
import dev.mover.faults.history.Operation.SshKeyRemoval;
import dev.mover.faults.history.Operation.SshKeyUse;
import dev.mover.faults.history.Violation.Promise;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Checks the SSH keys of one repository, each of which has one sequential client. A gateway that
 * has accepted a key keeps doing so until a removal begins, and one that has acknowledged the
 * removal never does again. The reflog attributes a key's pushes to its subject.
 */
final class SshKeyChecker {
  private record GatewayKey(String gatewayId, String keyId) {}

  private SshKeyChecker() {}

  static void checkCalls(List<Call> calls, Consumer<Violation> violations) {
    Set<GatewayKey> accepted = new HashSet<>();
    Set<GatewayKey> removed = new HashSet<>();
    Set<String> removingKeyIds = new HashSet<>();
    Map<String, String> subjectsByCommitId = new HashMap<>();
    Set<ReflogRead.Entry> entries = new HashSet<>();
    for (Call call : calls.stream().sorted(Comparator.comparingLong(Call::startMicros)).toList()) {
      if (call.operation() instanceof SshKeyRemoval removal) {
        removingKeyIds.add(removal.keyId());
        if (call.outcome() == Outcome.OK) {
          removed.add(new GatewayKey(call.gateway(), removal.keyId()));
        }
      } else if (call.operation() instanceof SshKeyUse use) {
        subjectsByCommitId.put(use.pushedId(), use.subject());
        GatewayKey key = new GatewayKey(call.gateway(), use.keyId());
        if (call.outcome() == Outcome.OK && removed.contains(key)) {
          violations.accept(new Violation(Promise.ENFORCED_KEYS, "a removed key worked: " + call));
        } else if (call.outcome() == Outcome.OK) {
          accepted.add(key);
        } else if (call.outcome() == Outcome.REFUSED
            && accepted.contains(key)
            && !removingKeyIds.contains(use.keyId())) {
          violations.accept(new Violation(Promise.ENFORCED_KEYS, "a key was lost: " + call));
        }
      } else if (call.operation() instanceof ReflogRead read) {
        entries.addAll(read.entries());
      }
    }
    for (ReflogRead.Entry entry : entries) {
      String subject = subjectsByCommitId.getOrDefault(entry.newId(), entry.subject());
      if (!subject.equals(entry.subject())) {
        violations.accept(
            new Violation(Promise.COMPLETE_REFLOG, entry + " was pushed by " + subject));
      }
    }
  }
}
