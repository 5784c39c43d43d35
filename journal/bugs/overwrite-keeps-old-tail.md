# overwrite-keeps-old-tail

**Found by** an independent test by a model.

**Symptom.** After `volume import --overwrite` of an image whose size is no multiple of 512, the rest of the last sector held the
previous data.

**Cause.** The volume is rounded up to a sector, but only the bytes of the image were written.

**Fix.** The import zeroes the difference.

**Test.** `NbdClientsTest.importZeroesTheRestOfTheLastSector` fails without the fix. The original case passes.

**Cost.** One more request for such an image.
