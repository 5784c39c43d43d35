package dev.mover.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.faults.history.Operation.ReflogRead;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SshKeyCheckerTest {
  private static final Operation USE = new Operation.SshKeyUse("key", "ada", "commit");
  private static final Operation REMOVAL = new Operation.SshKeyRemoval("key");

  private final List<Call> calls = new ArrayList<>();

  @Test
  void onlyTheGatewayThatAcknowledgedARemovalMustRefuseAtOnce() {
    addCall("gateway-1", REMOVAL, Outcome.OK);
    addCall("gateway-2", USE, Outcome.OK);
    assertThat(findViolations()).isEmpty();

    addCall("gateway-1", USE, Outcome.OK);
    assertThat(findViolations()).singleElement().asString().contains("a removed key worked");
  }

  @Test
  void gatewayMayRefuseAKeyOnlyBeforeItsFirstUseOrAfterARemovalBegan() {
    addCall("gateway-1", USE, Outcome.REFUSED);
    addCall("gateway-1", USE, Outcome.OK);
    addCall("gateway-1", USE, Outcome.REFUSED);
    addCall("gateway-2", REMOVAL, Outcome.UNKNOWN);
    addCall("gateway-1", USE, Outcome.REFUSED);

    assertThat(findViolations()).singleElement().asString().contains("a key was lost");
  }

  @Test
  void reflogMustNameTheSubjectOfTheKey() {
    addCall("gateway-1", USE, Outcome.UNKNOWN);
    ReflogRead.Entry entry =
        new ReflogRead.Entry(0, 1, 0, "bob", "refs/heads/ssh", "old", "commit", "CLIENT");
    addCall("gateway-1", new ReflogRead(List.of(entry)), Outcome.OK);

    assertThat(findViolations()).singleElement().asString().contains("was pushed by ada");
  }

  private void addCall(String gateway, Operation operation, Outcome outcome) {
    long startMicros = 2L * calls.size();
    calls.add(new Call(startMicros, startMicros + 1, "web", gateway, operation, outcome, ""));
  }

  private List<Violation> findViolations() {
    List<Violation> violations = new ArrayList<>();
    SshKeyChecker.checkCalls(calls, violations::add);
    return violations;
  }
}
