# rename-frees-name-of-old-copy

**Found by** a review by a model, which compared the promises with their earlier wording.

**Symptom.** After a move and a rename, a new repository could take the name that the old copy still recorded. A rebuild without the
current copy then found two resources with that name.

**Cause.** `CommitRename` released the former name whatever copies remained.

**Fix.** A rename marks each old copy with the name that it records, and an index reserves that name until the copy is deleted. The
former owner may rename back. A rebuild reads the names from the copies. An open move reserves nothing, because its source takes the
rename. A source may be sealed before the directory commits its move, so the gateway reports the epoch of the copy that took the
write; a copy that was sealed during a rename reserves both names.

The directory does not know the names of renames from before 0.3.0, so those stay free until a rebuild. Where a name is already
reused, its new owner keeps it.

**Tests.** `RenamedOldCopyTest`, `RenameTransitionsTest`, `RebuildPlannerTest.oldCopyReservesTheNameThatItRecords`. `RenameFaultTest`
swapped two names while an old copy had one of them. Its old copy now has a third name, which must be refused before and after the
rebuild, and be free after the sweep. The original case of [second-rebuild-swaps-names](second-rebuild-swaps-names.md) now needs
0.2.0 to create its data, and passes after the upgrade.

**Cost.** A name stays unavailable for up to `sweep.oldCopyRetention` and one sweep after a move, and while a copy is DIVERGED. New
fields and an index at feature level 3.
