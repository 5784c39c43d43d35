# finalize-disables-tree-walking-hooks

**Found by** an independent test by a model.

**Symptom.** As in [finalize-skips-chained-hooks](finalize-skips-chained-hooks.md), for a shared hook that uses Perl's `File::Find`, Python's `os.walk`, or `find "$0".*` without a subdirectory.
A hook that only printed "and find origin/main" was refused.

**Cause.** The moved hook sees its siblings as symbolic links. The check knew only `find`, and not paths that extend `$0`.

**Fix.** It also refuses those, Python's `rglob` and Ruby's `Find.find`, unless the script asks to follow links. It skips a line that only prints.

**What remains.** No reading of text can show what a compiled hook or a computed command does. Editing the hook in place was tried and undone, and the other designs in the entry above fail for other hooks.

**Test.** `FenceHooksTest.refusesAnotherSearchThatSkipsLinks`. `refusesAHookThatComputesTheNameOfFind` is expected to fail.

**Cost.** The operator must make such a walk follow links, even if it searches elsewhere.

**Final fix.** The importer no longer moves a hook, so the analysis and the directories of links are deleted. It refuses an existing `pre-receive` or `reference-transaction` hook until the operator
has added one line, which runs a script in the repository's `mover-import/` if that exists. The line is safe before the final step, and in a hook that other directories link to. A probe proves that the fence runs.
Refusing only shared hooks was rejected: a repository's own hook runs again after a failed or undone final step, and would then skip its checks too. The expected failure now passes.
Servers with a hook in each repository, such as Gitea, need one `sed` command first.
