# Times of operator commands

`bench/operations.sh` times each operation on a temporary cluster of two namespaces and prints the medians.

**Hardware:** 16 vCPUs for the cluster and the client, on a 32-vCPU virtual machine whose other cores were saturated.
Figures are measured at `41f4429`, in milliseconds, as medians of 5 or 9 runs; those above 1 s are single runs.
API times include the start of `curl`.

Most of a command's time is the JVM's start-up, and **several commands miss the target of 300 ms**. The figures are
for an unpacked archive; a source checkout also checks its sources.

## By repository size

The small repository has 20 commits. The large one has 20,000 commits, 20,000 tags and 256 MiB of incompressible data.

| Operation | Small | Large |
|---|---|---|
| `repo show`; its API call | 293; 29 | 278; 27 |
| `repo import` | 785 | 8,914 |
| `repo import` of 500 repositories | 5,273 | |
| `git clone --bare` | 69 | 5,658 |
| `git fetch` with nothing new | 51 | 193 |

## By number of resources

| Operation | Command, under 30 resources | Command, 10,500 | API, under 30 | API, 10,500 |
|---|---|---|---|---|
| `repo create` | 274 | 294 | 39 | 30 |
| `volume create` | 335 | | | |
| Bulk create of 10,000 repositories | | | | 1,745 |
| `repo list` (the API returns one page) | 259 | 598 | 24 | 33 |
| `node list` | 288 | 287 | 26 | 25 |
| `drain start --dry-run` | 320 | 331 | 29 | 46 |
| `sweep run` with nothing to delete | 313 | 374 | 47 | 93 |
| `audit` | 312 | 380 | | |
| `cluster status` | 304 | 311 | | |
| `cluster up`, 13 nodes | 5,152 | | | |
| Metrics of a gateway; of the other nodes | | | 41; 35 | 38; 32 |

## Export and rename

Single runs, in seconds, on 32 shared vCPUs at a load average of 12–26, without the start-up cache.
The small repository has 171 commits; the 3,000 are copies of it. git/git has 4,512 refs and 869,118 objects in 597 MiB.

| Command | Small | 3,000 small | git/git |
|---|---|---|---|
| `repo export` | 1.5 | 9.9 | 114 |
| The same with nothing new | 1.1 | 1.4 | 1.0 |
| `repo export --format bundle` | 1.1 | 5.2 | 18 |
| `repo unbundle` | 0.7 | 7.0 | 131 |
| `repo rename` | 0.6 | | 0.4 |

After the [change of SHA-1](export.md), with 20 commits in the small repository. The first figure is at a load average of 49–137, the second at 85–203.

| Command | Small | 3,000 small | git/git |
|---|---|---|---|
| `repo export` | 5.1; 4.3 | 27; 34 | 58; 116 |
| The same with nothing new | 1.7; 3.3 | 2.7; 12 | 1.8; 4.1 |
| `repo export --format bundle` | 1.4; 7.3 | 15; 47 | 8.8; 32 |
| `repo unbundle` | 1.0; 5.5 | 9.7; 40 | 37 |
| `repo rename` | 1.0; 2.2 | | 1.5; 2.0 |
| `repo changes`, with no change and after the import | 1.2; 2.7 | 1.7; 1.3 | |

[scale-runs.md](scale-runs.md) has the times at 2.19 million resources, and [earlier-figures.md](earlier-figures.md) the rates of pushes, fetches
and volume I/O.
