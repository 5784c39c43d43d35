# finalized-source-accepts-hookless-writes

**Found by** a model's review; it was a documented limit.

**Symptom.** Without hooks, a change of HEAD, the deletion of a packed ref that was already locked, and writes by root succeeded after the final step.

**Cause.** Git replaces `HEAD` and `packed-refs` in the git directory itself, which stayed writable. Permissions do not restrict root.

**Fix.** The final step also makes the git directory and `worktrees/` read-only.

Root remains. Nothing that the server's user may do excludes it: a lock file cannot cover a ref that does not exist yet,
and a format that git refuses would also end the fetches, which must continue. Such a write stays in the source; a later import sends it and exits with 1.

The immutable attribute was tried with `chattr +i` on the git directory and those below `refs/`, and not built in. It made `git tag` fail for root, and fetches continued. But root without
`CAP_LINUX_IMMUTABLE` could not set it, and could still write. Where it was set, the documented commands that make a source writable or delete it failed, and `rm -rf` removed every object
but left the refs.

**Test.** `LiveImportTest.finalizedSourceRefusesAChangeOfHeadThatRunsNoHooks`. `finalizedSourceRefusesAWriteByRootThatRunsNoHooks` is expected to fail.

**Cost.** The old server cannot create files in a finalized git directory, or move it to another parent, and a work tree's index cannot be changed.
