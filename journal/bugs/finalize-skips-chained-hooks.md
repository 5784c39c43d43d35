# finalize-skips-chained-hooks

**Found by** an independent test by a model.

**Symptom.** After `--finalize`, a shared hook that runs the files of `find "$0.d" -type f` found none, so the other repositories accepted pushes that their policy forbids.

**Cause.** The moved hook sees its siblings as symbolic links, and `find` does not enter a link.

**Fix.** The final step refuses, before it installs either hook, if a hook or a file that it names in the hooks directory calls `find` on the links (`HookRelocationCheck`).
A model's review found calls that the first patterns missed: a relative or absent start point, `$FIND`, `-H` on the hooks directory itself, a `#` in a string, a nested `dirname`,
and files that are loaded through a variable, through another file or from `HOOK.d`. This reads text: it still misses a compiled hook, a computed command and a call outside the directory, and a hook that 0.2.0 moved stays there.

The first fix inserted the fence into the script, and was undone (inline-fence-breaks-shared-hooks). Running the moved script with the old `$0` was rejected, because a script that compares `$0` with `BASH_SOURCE` would silently do nothing. Hard links would miss later changes of the chain.

**Test.** `LiveImportTest.sharedHooksStillFindTheirChains`, and the `refusesA` tests of `FenceHooksTest`. The original script now expects the refusal, adds `-L` and repeats the step.

**Cost.** The operator must add `-L`, even to a `find` that searches elsewhere.
