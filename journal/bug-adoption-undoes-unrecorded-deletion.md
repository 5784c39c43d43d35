# adoption-undoes-unrecorded-deletion

This is what remains of [import-overwrites-reverted-ref](bug-import-overwrites-reverted-ref.md), whose entry has the cause, the argument and the test.
