# A directory that is recovered from disks of 0.3.0 makes no pass

**Open.** Such a directory has no record of a [reconciliation](../reconciliation.md), and so looks like one that was recovered long ago and has just been upgraded.
For that one a pass is wrong: an unlisted copy would replace one that has served for months.

**Options, both untried.** The backups could record that the directory has reached level 4, which covers old disk images but not a recovery during the upgrade.
Or `node rebuild-group` and `node force-recover` could log that this version began the history, and send that to the leader with the history number.

**Test.** `LostCreateTest.directoryThatIsRecoveredFromBeforeItsUpgradeListsALostCreate` is expected to fail. Its survivor lacks the record because a failpoint withheld it.
