# push-between-reads-leaves-conflict

**Found by** a model that read the code; a test with a proxy reproduced it.

**Symptom.** A client pushed the source's new value to mover during an import. The source's next change of that ref was then refused as a conflict.

**Cause.** The importer read the set of refs that clients have changed before it listed the refs. It stored the equal value as its baseline, but did not remove the ref from that set, and no later run could.

**Fix.** If the comparison would advance the baseline, the importer reads the set again.

**Test.** `ImportRaceTest.mirrorsARefThatAPushMadeEqualBetweenItsReads`.

**Cost.** One more request in such a run.
