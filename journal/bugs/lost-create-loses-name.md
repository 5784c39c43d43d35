# A resource whose create the directory has lost returns under another name

**Open.** The [reconciliation](../reconciliation.md) lists it as `recovered/NAME`. Nothing is lost, but its clients get 404 until it is renamed back.

**Why it stays.** The directory serves nobody before its pass, so the name could be kept. But 0.3.0 frees it, and four tests require that, among them the one for a cut-off gateway. A fix must replace them all.

**Test.** `LostCreateTest.resourceWhoseCreateTheDirectoryLostKeepsItsName` is expected to fail.
