# Tuning the drain peers

## Problem

The drain's targets are ratios to an rsync script and to lock-and-clone, so a slow script would flatter mover. The first
script ran one worker per core, fsynced every file, and deleted all sources at the end.

## Options

700 small repositories, one of 200 MiB and 25 volumes, on 8 reserved cores of a host whose disk was shared. Each figure is one run.

| Change, alone unless stated | rsync, 32 per process | rsync, 1 per process | Lock-and-clone |
|---|---|---|---|
| None | 6.0 s, 5.9 s | 23.3 s | 20.4 s |
| `syncfs` instead of an fsync per file | 4.5 s, 4.7 s | | |
| `--inplace` | 5.4 s | | |
| Deletion after each batch | 5.8 s | | |
| Two workers per core | 5.3 s | | |
| 128 repositories per process | 6.1 s | | |
| `--inplace`, early deletion and two workers | 5.1 s | **19.7 s** | 18.0 s |
| The same with `syncfs` | **4.0 s** | 30.8 s | **16.0 s** |

The script uses the fastest variant of each column. The trials called `syncfs` once per replica; the script calls it once for
all three. Methods with a process per repository are limited by process creation, at about 130 s of CPU against 18 s.
