# recovered-volume-export-fails

**Found by** a model that read the code; a unit test reproduced it.

**Symptom.** `volume export` of a recovered volume failed if a client merely connected, as in [export-fails-without-write](export-fails-without-write.md). No release had `contentVersion`.

**Cause.** A recovery raises the attachment number by 2^24 or more, which makes `contentVersion` negative. The command took a negative value for an older gateway's absent one.

**Fix.** An absent value is null.

**Test.** `VolumeVersionTest.comparesTheNegativeContentVersionsOfARecoveredVolume`.

**Cost.** None.
