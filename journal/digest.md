# The digest of a copy

## Problem

`Seal` compares the source with the destination inside the write pause, so the comparison must take
constant time for 500,000 refs or a terabyte of chunks. Reclaim must recompute the same value from the
files, in any order and in parallel. Every write updates it, for tens of thousands of copies on a node.

## Options

The figures are calculated, except where they say measured. Only the chosen design was built.

| Design | Size | Update | Deliberate collision |
|---|---|---|---|
| SHA-256 of the sorted content | 32 B | Reads everything | 2^128 |
| XOR of element hashes | 32 B | 2 hashes | Trivial: any 257 hashes are linearly dependent. An element counted twice also cancels |
| **Sum of element hashes modulo 2^256** | 32 B | 2 hashes | 69 s of Python with about 2,000 refs, measured; see below |
| Merkle tree | About 64 B for each element | 19 hashes and stored nodes at 500,000 refs | 2^128 |
| LtHash, 1,024 lanes of 16 bits | 2 KiB | 2 KiB of hash output for each element | Over 200 bits, according to its header in folly |

A Merkle tree over ref names needs a canonical shape under insertion and deletion, and its nodes
would have to be stored, recovered after a crash, or rebuilt at every open. LtHash is as simple to use
as the sum, but its value would be larger than a median push. It would be in every volume change, every
`Append` and `Seal`, and every tombstone: 4.5 GB for 2.19 million records, against 72 MB.

## Choice

The sum, in `Digest`. For damage that is independent of the hashes, two different sets have the same
sum with probability 2^-256.

## Weakness

The sum is **not collision resistant against someone who chooses the content**, and a collision is cheap. A review of
version 0.1.0 found two sets of refs with the same digest in **69 s of Python, with about 2,000 refs**. That figure is
the review's; its script is not in this repository and was not run again for this entry.

**Mistake:** this entry first gave 2^31 operations for 32,768 refs and 2^39 for 128 elements, and ran no attack. Those
figures came from the k-tree formula for hitting a given value, k × 2^(256 / (1 + log2 k)). The cost of one algorithm
is only an upper bound, and it was presented as the cost of the problem. Assume that anyone who can push can make two
states of that repository with the same digest at will.

| The unkeyed digest of a repository | |
|---|---|
| Detects | Accidents: a lost, repeated or misapplied update, a damaged ref file, an edit by an operator or a tool |
| Does not detect | A change of many refs that was computed to keep the sum |
| Does not cover | Objects and pack bytes, which have their own ids and checksums |

It is therefore no proof against a deliberate change, and must not serve as a signature or a content address.
No promise to a client depends on that, because the digest is a second check:

- `Seal` also requires equal **versions**. The destination reaches a version only from a snapshot and
  then every change in order, so a collision cannot hide a missing write.
- Transfers are checked by element, not by sum: each chunk by its own SHA-256, git data by pack
  checksums and object ids, each frame by CRC32C.
- Someone with write access to a storage node's disk **can** change a replica's refs so that opening it, the
  scrub and reclaim see no difference: the node serves those refs, and deletes such an old copy. That access
  already allows rewriting the state file or deleting the copy.
- No digest is compared across resources, so a collision cannot affect another user's data.

One use is not backed by the version. A volume restore skips a group whose sum equals the source's. With
public hashes, a writer who searched for a group whose sum is zero, or equal to that of its
earlier content, could make replicas of their own volume lose or keep stale data in that group.

## Keyed hashes for volumes

| Option | Cost |
|---|---|
| LtHash for group sums | 2 KiB instead of 32 bytes for each group, in the file and in every change |
| SHA-256 of each page of hashes instead of its sum | Doubles the hashing of a 4 KiB read or write. The digest of the whole volume stays forgeable |
| A key derived from the cluster secret | Replacing the secret would invalidate every stored hash |
| **A random key for each volume, as a prefix of the hash input** | 32 bytes in its record. The input still fills 65 SHA-256 blocks, so hashing takes no longer |

The search needs the hashes of candidate chunks, and a writer has neither the key nor any hash, sum or digest.
Every input has the same length, so the prefix does not need HMAC's second pass. Repositories keep unkeyed hashes,
because their restore compares refs and not sums.

## Sources

- folly, `folly/crypto/LtHash.h`: parameters, the security claim and the keyed variant.
- The README of `conduition/wagner`, an implementation of the k-tree algorithm whose example finds
  inputs with hashes that sum to zero modulo 2^128. The first estimates came from its complexity formula.
