# finalize-fails-with-linked-work-tree

**Found by** a model's review.

**Symptom.** `--finalize` of a directory with a repository and its linked work tree failed on every repeat, with `has already moved`.

**Cause.** Both are sources, but they share one fence, which names one destination.

**Fix.** The main work tree is finalized first. A linked one of a finalized source is then imported under its own name, and is FINALIZED too.

**Test.** `LiveImportTest.finalizesASourceTogetherWithItsLinkedWorkTree`.

**Cost.** In the final step, linked work trees are imported one at a time.
