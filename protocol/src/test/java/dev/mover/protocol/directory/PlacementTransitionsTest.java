package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.beginDrainMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.registerNamespace;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.startDrain;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.PlacementPolicy;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class PlacementTransitionsTest {
  private static final String ID = formatId(1);
  private static final String REQUIREMENT =
      "the placement rule for 'eu/' requires the labels region=eu";

  private final DirectoryScript directory = new DirectoryScript();

  @BeforeEach
  void addRule() {
    directory.assertAccepted(labelNamespace("ns-1", "region=eu", "disk=ssd"));
    directory.assertAccepted(labelNamespace("ns-2", "region=eu"));
    directory.assertAccepted(setRule("EU/", "region=eu"));
  }

  @Test
  void createsAndMovesNeedTheLabelsOfEveryMatchingRule() {
    directory.assertAccepted(setRule("eu/fast", "disk=ssd"));
    directory.assertRejected(reserveName(ID, "Eu/web", "ns-3"), REQUIREMENT);
    directory.assertRejected(reserveName(ID, "recovered/eu/web", "ns-3"), REQUIREMENT);
    directory.assertRejected(reserveName(ID, "eu/web", ""), REQUIREMENT);
    directory.createResource(formatId(2), "europe", "ns-3");
    directory.createResource(ID, "eu/fast-web", "ns-1");

    directory.assertRejected(beginMove("move", ID, "ns-3"), REQUIREMENT);
    directory.assertRejected(beginMove("move", ID, "ns-2"), "disk=ssd");
    directory.assertAccepted(setRule("eu/fast"));
    directory.assertAccepted(beginMove("move", ID, "ns-2"));
  }

  @Test
  void renameAndMoveCannotBreakARuleTogether() {
    directory.createResource(ID, "web", "ns-1");
    directory.assertAccepted(beginMove("move", ID, "ns-3"));
    directory.assertRejected(beginRename(ID, "web", "eu/web"), "ns-3 cannot hold eu/web");

    directory.createResource(formatId(2), "app", "ns-1");
    directory.assertAccepted(beginRename(formatId(2), "app", "eu/app"));
    directory.assertRejected(beginMove("other", formatId(2), "ns-3"), "ns-3 cannot hold eu/app");
  }

  @Test
  void removedLabelCancelsAMoveWhichItsDrainRetries() {
    directory.createResource(ID, "eu/web", "ns-1");
    directory.assertAccepted(startDrain("drain", "ns-1", 1));
    directory.assertAccepted(beginDrainMove("drain", "move", ID, "ns-2"));

    directory.assertAccepted(labelNamespace("ns-2", "region="));

    assertThat(directory.getMove("move").getCancelRequested()).isTrue();
    DirectoryCommand.Builder abort = DirectoryCommand.newBuilder();
    abort.getAbortMoveBuilder().setMoveId("move");
    directory.assertAccepted(abort);
    assertThat(directory.getDrain("ns-1").getFailedCount()).isZero();
  }

  @Test
  void newNamespaceHasNoLabels() {
    directory.assertAccepted(registerNamespace("ns-4", "node-1", 1));

    directory.assertRejected(reserveName(ID, "eu/web", "ns-4"), REQUIREMENT);
  }

  @Test
  void recoveryRestoresALostPolicyButNoOlderOne() {
    DirectoryCommand.Builder pass = DirectoryCommand.newBuilder();
    pass.getRecordReconciliationBuilder()
        .setIsComplete(true)
        .setPlacementPolicy(directory.state.describeConfiguration().getPlacementPolicy());
    DirectoryScript recovered = new DirectoryScript();

    recovered.assertAccepted(pass);
    recovered.assertRejected(reserveName(ID, "eu/web", "ns-3"), REQUIREMENT);
    assertThat(recovered.getNamespace("ns-1").getLabelsList())
        .containsExactly("disk=ssd", "region=eu");

    recovered.assertAccepted(setRule("eu/"));
    recovered.assertAccepted(pass);
    recovered.assertAccepted(reserveName(ID, "eu/web", "ns-3"));
  }

  @Test
  void invalidOrContradictoryRulesChangeNothing() {
    directory.assertRejected(setRule("eu/us/", "region=us"), "requires region=eu");
    directory.assertRejected(setRule("/eu", "region=eu"), "not the start of a valid name");
    directory.assertRejected(setRule("us/", "region="), "needs a value");
    directory.assertRejected(setRule("us/", "a=1", "a=2"), "listed twice");
    directory.assertRejected(setRule("us/"), "does not exist");
    directory.assertRejected(labelNamespace("ns-9", "a=1"), "does not exist");
  }

  @Test
  void randomLabelIsStoredAsGivenOrRefused() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      String label =
          random
              .ints(random.nextInt(6), 0, 8)
              .mapToObj(index -> "ab1==- \n".substring(index, index + 1))
              .collect(Collectors.joining());
      boolean isAccepted =
          directory.state.apply(setRule("x/", label).build()).getRejection().isEmpty();

      assertThat(isAccepted).as(label).isEqualTo(label.matches("[ab1][ab1-]*=[ab1-]+"));
      if (isAccepted) {
        assertThat(
                directory
                    .state
                    .describeConfiguration()
                    .getPlacementPolicy()
                    .getRules(1)
                    .getLabelsList())
            .containsExactly(label);
      }
    }
  }

  private static DirectoryCommand.Builder setRule(String prefix, String... labels) {
    return DirectoryCommand.newBuilder()
        .setSetPlacementRule(
            PlacementPolicy.Rule.newBuilder().setPrefix(prefix).addAllLabels(List.of(labels)));
  }

  private static DirectoryCommand.Builder labelNamespace(String name, String... labels) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getLabelNamespaceBuilder().setNamespace(name).addAllLabels(List.of(labels));
    return command;
  }

  private static DirectoryCommand.Builder beginRename(String id, String name, String newName) {
    DirectoryCommand.Builder command = DirectoryCommand.newBuilder();
    command.getBeginRenameBuilder().setResourceId(id).setExpectedName(name).setNewName(newName);
    return command;
  }
}
