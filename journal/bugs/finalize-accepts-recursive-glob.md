# finalize-accepts-recursive-glob

**Found by** an independent test by a model.

**Symptom.** `--finalize` accepted a shared hook that used pathlib's `glob('**/*.check')`, `from os import walk` or Perl's `require File::Find`. The hook then skipped its checks.

**Cause.** The check of [finalize-disables-tree-walking-hooks](finalize-disables-tree-walking-hooks.md) did not know these forms.

**Fix.** It refuses them, and also `Path.walk` and `**` in a glob of Ruby or Bash. It accepts Python's `glob.glob`, which follows links, and `**` in a script without a glob call.

**Test.** `FenceHooksTest.refusesAnotherSearchThatSkipsLinks`.

**Cost.** The operator must rewrite such a glob, even if it searches elsewhere.
