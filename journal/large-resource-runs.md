# Runs with large and busy resources before 0.1.0

All figures are measured, in single runs at `41f4429` on one Linux VM with 32 AMD EPYC vCPUs and one ext4 disk, beside other work.

## The monorepo benchmark

```sh
bin/mover bench monorepo                        # 2 GB, on a temporary cluster
bin/mover bench monorepo --size 9GB --moves 1   # the run below: 7 minutes and about 55 GB of disk
```

It takes a 1 MB repository and then the monorepo through the same steps. On an existing cluster (`--url` or `--cluster`) it runs drains
of one name and sweeps, and leaves both repositories under `bench-*/`. `--help` lists the options.

| Step | Method |
|---|---|
| Import | Pushes of up to 300 MiB, four at a time; the client stores only those. Four linear histories of 125,000 commits are merged into `main`: 3 million objects, with trees in delta chains of 50 and changes skewed over 4,096 directories. Incompressible blobs supply the size. The 500,000 refs point at commits throughout the history |
| Traffic | 50 open-loop pushes of 1 KiB a second, and a probe that pushes back to back, 2 ms apart. **These omit the ref advertisement**, which is over 30 MB here. One further push a second reads it first, as stock git does |
| Move | Copy time runs from the start of the move to its first pause, so it includes verification. [Cutover delay](../docs/benchmark.md#traffic) comes from the probe |
| Read-back | Every ref is compared with its acknowledged value. Stock git clones the branches without blobs above 2,500 bytes, which hashes every commit and tree, and every object of the traffic |

The run had 18 cores, and three replicas per namespace. It had no client error, and lost none of 512,638 writes; each imported ref counts as one.

| Size | Copy time | Copy rate | Cutover delay | Push p50 | Push p99 | Slowest push |
|---|---|---|---|---|---|---|
| 2.0 MB, the cluster's first move | 0.29 s | 6.7 MB/s | 86 ms | 13 ms | 104 ms | 0.10 s |
| 9.1 GB | 57 s | 160 MB/s | 28 ms | 20 ms | 657 ms | 0.85 s |

Percentiles are those of the 50 pushes a second; the slowest push is over all three clients. Neither move needed a `Pause`.

**Clones of this history are slow.** There are no bitmaps, and the read-back took three minutes.

## Writers that outrun the copy

`RepositoryConvergenceTest` and `VolumeConvergenceTest` run these cases with three replicas:

| Writers | Bandwidth limit | Move | Reductions seen | Slowest write |
|---|---|---|---|---|
| 2, pushing 64 KiB at up to 10 MiB/s in all | 1 MiB/s | 141 s | 2 | 1.1 s |
| 4, pushing 5 MiB at up to 10 MiB/s in all | 1 MiB/s | 44 s | 4 | 11.4 s |
| 2 NBD connections, each overwriting 4 MiB at full speed | 1 MiB/s | 49 s | 1 | 4.2 s |
| 16 such connections | 8 MiB/s | 36 s | 4 | 9.8 s |

## Public repositories

`fault-tests/src/test/scripts/round-trip-repositories PATH...` imports each repository, pushes 30 commits, waits for
maintenance, moves it there and back, and sweeps. A mirror clone and a replica must then have the refs, HEAD and
`git fsck --full` output of a local copy that received the same pushes. These GitHub snapshots passed, with one
replica per namespace:

| Repository | Imported | Refs | Commits | Lines from fsck, the same for the local copy |
|---|---|---|---|---|
| git/git | 597 MiB | 4,512 | 208,136 | 1 |
| redis/redis | 503 MiB | 11,450 | 54,505 | 1 |
| psf/requests | 51 MiB | 4,525 | 11,078 | 2 |
| pallets/flask | 36 MiB | 3,785 | 12,279 | 5 |
| NetworkBlockDevice/nbd | 6 MiB | 359 | 2,613 | 0 |

`StockGitAcceptanceTest` and `DifferentialAcceptanceTest` use the `git` on the `PATH` while the repository moves. They
pass with git 2.39.5 and 2.56.0.

## Mounted volumes

`volume/src/test/scripts/move-mounted-volume` kept ext4 mounted through three moves, with one replica per namespace,
while git and Maven ran on it. There was no I/O error and `e2fsck -fn` was clean. The allocated size was
89,309,184 bytes before a fourth move without writes, and 89,300,992 after it.
