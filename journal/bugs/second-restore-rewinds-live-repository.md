# A second restore rewound live repositories

**Found by.** An independent test by a model, on separate processes.

**How it showed.** An import of the latest backup, followed by one of an older backup at the same path, removed acknowledged pushes with exit status 0.

**Cause.** The first run sent nothing, but saved the equal refs as a baseline, as if an import had written them.

**Fix.** Without `--adopt`, an equal destination gets no baseline. Also, an export that is not newer than the imported one and lacks a value that it would replace is refused. A bare export records the time of its last update for that.

**Test.** `BackupRestoreTest.olderExportRewindsNoRepository`.

**Cost.** Continuing an import into an equal repository needs `--adopt`. Each update of a bare export writes one more file, `mover-export.time` (not measured).
