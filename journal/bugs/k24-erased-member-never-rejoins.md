# An erased member whose peers had all left never rejoined

**Found by.** An independent test by a model.

**Symptom.** After both other founders were replaced, the third waited for them for ever with an empty disk. So did an erased directory of two for its removed third member.

**Cause.** An empty disk probed only its configured `peers`.

**Fix.** It also probes the members that the directory records, and every node that sends it a probe or a Raft stream, which works without the directory.
`directoryAddresses` that are fewer than `peers` form the directory if they are a majority and a peer is silent.

**Test.** `GroupBootstrapTest.erasedMemberWhosePeersHaveLeftRejoinsWithoutTheRegistry` and `twoCurrentAddressesFormAGroupWithoutTheRemovedPeer`.

**Cost.** A new directory whose `directoryAddresses` omit one of its three `peers` can form with two members; `audit` reports that, and `node add --directory` adds the third.
