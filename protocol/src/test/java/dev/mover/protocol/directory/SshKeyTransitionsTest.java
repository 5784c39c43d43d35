package dev.mover.protocol.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mover.protocol.DirectoryCommand;
import dev.mover.protocol.DirectoryQuery;
import dev.mover.protocol.SshKey;
import dev.mover.protocol.TokenRevocation;
import dev.mover.protocol.namespace.SshKeySet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class SshKeyTransitionsTest {
  private final DirectoryScript script = new DirectoryScript();

  @Test
  void activeKeyKeepsItsAccess() {
    script.assertAccepted(addKey("first", "ada", 10));

    script.assertAcceptedWithoutEffect(addKey("repeated", "ada", 11));
    script.assertRejected(addKey("other", "eve", 12), "already gives ada scope read");
  }

  @Test
  void keyThatIsAddedAgainReplacesTheRemovedRecordDespiteAnEarlierClock() {
    SshKey removed = script.assertAccepted(addKey("first", "ada", 10)).getSshKey();
    script.assertAccepted(revokeId("first"));
    assertThat(listActiveKeys()).isEmpty();

    script.assertAccepted(addKey("second", "eve", 5));
    script.assertAcceptedWithoutEffect(DirectoryCommand.newBuilder().setMergeSshKey(removed));

    assertThat(listActiveKeys()).extracting(SshKey::getId).containsExactly("second");
    script.assertAccepted(revokeId("issuer"));
    assertThat(listActiveKeys()).isEmpty();
    script.assertRejected(addKey("third", "eve", 20), "revoked");
  }

  @Test
  void newKeyIsRefusedAtTheLimit() {
    new DirectoryTables(script.store, 1)
        .metadata.put(SshKeyTransitions.KEY_COUNT, "" + SshKeyTransitions.MAX_KEY_COUNT);

    script.assertRejected(addKey("first", "ada", 10), "limit of 100000 SSH keys");
  }

  @Test
  void directoryAndBackupConvergeInAnyOrder() {
    Random random = new Random(1);
    List<SshKey> keys = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      keys.add(
          SshKey.newBuilder()
              .setId("key-" + index)
              .setFingerprint("SHA256:" + random.nextInt(20))
              .setAddedAtMillis(random.nextInt(5))
              .build());
    }
    SshKeySet backup = new SshKeySet();
    keys.forEach(backup::mergeKey);
    Collections.shuffle(keys, random);

    keys.forEach(key -> script.assertAccepted(DirectoryCommand.newBuilder().setMergeSshKey(key)));

    assertThat(script.state.listSshKeys()).hasSize(20).isEqualTo(backup.listAfter("", 100));
    assertThat(script.state.getSshKeyChecksum()).isEqualTo(backup.getChecksum());
  }

  private List<SshKey> listActiveKeys() {
    return script.runQuery(query -> query.setTable(DirectoryQuery.Table.SSH_KEYS)).getSshKeysList();
  }

  private static DirectoryCommand.Builder addKey(String id, String subject, long timeMillis) {
    return DirectoryCommand.newBuilder()
        .setTimeMillis(timeMillis)
        .setAddSshKey(
            SshKey.newBuilder()
                .setId(id)
                .setFingerprint("SHA256:a")
                .setSubject(subject)
                .addIssuerIds("issuer"));
  }

  private static DirectoryCommand.Builder revokeId(String id) {
    return DirectoryCommand.newBuilder()
        .setRevokeToken(TokenRevocation.newBuilder().setTokenId(id));
  }
}
