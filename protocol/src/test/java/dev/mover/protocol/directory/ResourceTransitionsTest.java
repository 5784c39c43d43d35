package dev.mover.protocol.directory;

import static dev.mover.protocol.directory.DirectoryScript.abortCreate;
import static dev.mover.protocol.directory.DirectoryScript.abortMove;
import static dev.mover.protocol.directory.DirectoryScript.beginMove;
import static dev.mover.protocol.directory.DirectoryScript.commitCreate;
import static dev.mover.protocol.directory.DirectoryScript.commitMove;
import static dev.mover.protocol.directory.DirectoryScript.formatId;
import static dev.mover.protocol.directory.DirectoryScript.recordDeleted;
import static dev.mover.protocol.directory.DirectoryScript.recordDiverged;
import static dev.mover.protocol.directory.DirectoryScript.recordPurged;
import static dev.mover.protocol.directory.DirectoryScript.reserveName;
import static dev.mover.protocol.directory.DirectoryScript.setClosed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mover.protocol.AuditEvent;
import dev.mover.protocol.CopyLocation;
import dev.mover.protocol.DirectoryPage;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.MoveRecord;
import dev.mover.protocol.ResourceRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResourceTransitionsTest {
  private static final String FIRST = formatId(1);
  private static final String SECOND = formatId(2);
  private final DirectoryScript directory = new DirectoryScript();

  @Test
  void namesAreUniqueInAnyLetterCase() {
    directory.assertAccepted(reserveName(FIRST, "Acme/Web", "ns-1"));
    directory.assertRejected(reserveName(SECOND, "acme/web", "ns-1"), "unfinished create");
    directory.assertAccepted(commitCreate(FIRST));
    directory.assertRejected(reserveName(SECOND, "ACME/WEB", "ns-2"), "Acme/Web already exists");
    assertThat(directory.listNames(query -> query.setResourceName("aCME/wEB")))
        .containsExactly("Acme/Web");
  }

  @Test
  void invalidNamesAreRejected() {
    for (String name :
        List.of(
            "",
            "/a",
            "a/",
            "a//b",
            "a/../b",
            "a b",
            "a\n",
            "caf\u00e9",
            "-a",
            "a.GIT",
            "a.git/b",
            "a".repeat(256))) {
      directory.assertRejected(reserveName(FIRST, name, "ns-1"), "name ");
    }
    directory.assertAccepted(reserveName(FIRST, "acme/.github/c++_1-0", "ns-1"));
  }

  @Test
  void delayedDuplicateDoesNotRestoreAbortedReservation() {
    directory.assertAccepted(reserveName(FIRST, "acme/web", "ns-1"));
    directory.assertAccepted(abortCreate(FIRST));
    directory.assertAcceptedWithoutEffect(reserveName(FIRST, "acme/web", "ns-1"));
    directory.assertRejected(commitCreate(FIRST), "aborted");
    directory.createResource(SECOND, "acme/web", "ns-1");
    directory.assertAcceptedWithoutEffect(abortCreate(FIRST));
    directory.assertRejected(abortCreate(SECOND), "committed");
  }

  @Test
  void divergedCopyKeepsNameReserved() {
    directory.createResource(FIRST, "acme/web", "ns-1");
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    directory.switchMove("move");
    directory.assertAccepted(recordDiverged(FIRST, 1));
    directory.assertAccepted(recordPurged(FIRST, 2));
    assertThat(directory.getMove("move").getState()).isEqualTo(MoveRecord.State.DIVERGED);
    directory.assertRejected(reserveName(SECOND, "acme/web", "ns-1"), "reserved until");

    directory.assertAccepted(recordDeleted(FIRST, 1));
    directory.createResource(SECOND, "acme/web", "ns-1");
    directory.assertAcceptedWithoutEffect(recordDiverged(FIRST, 1));
    directory.assertAcceptedWithoutEffect(recordPurged(FIRST, 2));
    assertThat(
            directory
                .runQuery(query -> query.setTable(DirectoryQuery.Table.EVENTS))
                .getEventsList())
        .extracting(AuditEvent::getAction)
        .containsExactly("copy.delete", "resource.purge", "copy.diverge", "move.start");
  }

  @Test
  void moveBegunConcurrentlyWithPurgeKeepsNameUntilStagingCopyIsDiscarded() {
    directory.createResource(FIRST, "acme/web", "ns-1");
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    directory.assertAccepted(recordPurged(FIRST, 1));
    assertThat(directory.getMove("move").getCancelRequested()).isTrue();
    directory.assertRejected(commitMove("move"), "purged");
    directory.assertAccepted(abortMove("move", false));
    directory.assertRejected(reserveName(SECOND, "acme/web", "ns-1"), "reserved until");
    directory.assertAccepted(recordDeleted(FIRST, 2));
    directory.assertAccepted(reserveName(SECOND, "acme/web", "ns-1"));
  }

  @Test
  void purgeOfActivatedDestinationCommitsItsMove() {
    directory.createResource(FIRST, "acme/web", "ns-1");
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    ResourceRecord resource = directory.assertAccepted(recordPurged(FIRST, 2)).getResource();
    assertThat(resource.getState()).isEqualTo(ResourceRecord.State.PURGED);
    assertThat(resource.getCopiesList())
        .extracting(CopyLocation::getRole)
        .containsExactly(CopyLocation.Role.OLD);
    directory.assertAcceptedWithoutEffect(commitMove("move"));
  }

  @Test
  void currentAndStagingCopiesCannotBeRecordedAsReclaimed() {
    directory.createResource(FIRST, "acme/web", "ns-1");
    directory.assertAccepted(beginMove("move", FIRST, "ns-2"));
    directory.assertRejected(recordDeleted(FIRST, 1), "CURRENT");
    directory.assertRejected(recordDeleted(FIRST, 2), "STAGING");
    directory.assertRejected(recordDeleted(FIRST, 3), "never allocated");
  }

  @Test
  void delayedClosedHintIsIgnored() {
    directory.createResource(FIRST, "acme/web", "ns-1");
    directory.assertAccepted(setClosed(FIRST, true, 7));
    directory.assertAcceptedWithoutEffect(setClosed(FIRST, false, 6));
    assertThat(directory.listNames(query -> query.setResourceSubset(DirectoryQuery.Subset.CLOSED)))
        .containsExactly("acme/web");
  }

  @Test
  void listingIsPagedByNameWithinPrefixAndNamespace() {
    List<String> names = List.of("b/2", "a/1", "B/1", "b", "c");
    for (int index = 0; index < names.size(); index++) {
      directory.createResource(formatId(index), names.get(index), index == 0 ? "ns-2" : "ns-1");
    }
    DirectoryQuery.ListResources prefix =
        DirectoryQuery.ListResources.newBuilder().setNamePrefix("B").build();
    DirectoryPage page = directory.runQuery(query -> query.setResources(prefix).setLimit(1));
    assertThat(page.getResourcesList()).extracting(ResourceRecord::getName).containsExactly("b");
    assertThat(
            directory.listNames(
                query -> query.setResources(prefix).setCursor(page.getNextCursor())))
        .containsExactly("B/1", "b/2");
    assertThat(
            directory.listNames(
                query -> query.setResources(prefix.toBuilder().setNamespace("ns-2"))))
        .containsExactly("b/2");
    assertThatThrownBy(() -> directory.runQuery(query -> query.setResources(prefix).setCursor("?")))
        .hasMessageContaining("cursor '?'");
  }
}
