# The digest of a copy

## Problem

`Seal` compares the source with the destination inside the write pause, so the comparison must take
constant time for 500,000 refs or a terabyte of chunks. Reclaim must recompute the same value from the
files, in any order and in parallel. Every write updates it, for tens of thousands of copies on a node.

## Options

The figures are calculated. Only the chosen design was built.

| Design | Size | Update | Deliberate collision |
|---|---|---|---|
| SHA-256 of the sorted content | 32 B | Reads everything | 2^128 |
| XOR of element hashes | 32 B | 2 hashes | Trivial: any 257 hashes are linearly dependent. An element counted twice also cancels |
| **Sum of element hashes modulo 2^256** | 32 B | 2 hashes | About 2^31 operations, see below |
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

The sum is **not collision resistant against someone who chooses the content**. Finding elements whose
hashes add up to a given value is the generalized birthday problem. The k-tree algorithm solves it for
k elements in about k × 2^(256 / (1 + log2 k)) operations:

| Elements that the attacker controls | Operations |
|---|---|
| 2 | 2^129 |
| 128 (one group of a volume) | 2^39 |
| 32,768 (that many refs, or 128 MiB of a volume) | 2^31 |

The last two are within reach of one machine. Anyone who can write to a resource can therefore make two
states of *that resource* with the same digest. This is acceptable because the digest is a second check:

- `Seal` also requires equal **versions**. The destination reaches a version only from a snapshot and
  then every change in order, so a collision cannot hide a missing write.
- Transfers are checked by element, not by sum: each chunk by its own SHA-256, git data by pack
  checksums and object ids, each frame by CRC32C.
- Hiding a modification of an old copy from reclaim needs write access to a storage node's disk, which
  already allows deleting it.
- No digest is compared across resources, so a collision cannot affect another user's data.

One use is not backed by the version. A volume restore skips a group whose sum equals the source's. With
public hashes, a writer who spent 2^39 operations on a group whose sum is zero, or equal to that of its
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
  inputs with hashes that sum to zero modulo 2^128. The costs above come from the algorithm's usual
  complexity formula; no attack was run here.
