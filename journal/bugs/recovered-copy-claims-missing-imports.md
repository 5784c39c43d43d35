# recovered-copy-claims-missing-imports

**Found by** an independent test by a model.

**Symptom.** After `declare-lost` had recovered a move's destination five imports behind, `repo import --finalize` sent
nothing and exited with 0.

**Cause.** A range of changes that was cut at 4 MiB carried the source's latest import record, on the ground that it cannot
be sealed. `Recover` needs no `Seal`. The importer then took the older refs for changes made in mover.

**Fix.** A partial range carries the import record of its last change that has attributes. If there is none, and after
`FastForward`, it carries an id that no importer has. The importer then refuses its baseline and asks for `--adopt`.

**Test.** `RecoveryRulesTest.partialRangeNeverNamesALaterImport` fails without the fix. In the original case `--finalize`
now exits with 1 and asks for `--adopt`.

**Cost.** None in formats. A source whose leader runs 0.2.0 still sends the latest record.
