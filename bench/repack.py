#!/usr/bin/env python3
"""Ages a repository with small pushes, and compares `repo gc` with `git repack` in size and time.

Each push is a thin pack that edits up to three of 5,000 files, and one in twenty replaces the previous commit.
"""

import argparse
import multiprocessing
import os
import random
import shutil
import tempfile
import time
from pathlib import Path

from git_load import History, MoverServer, read_cpu_seconds, run_git, start_cluster


def list_pack_files(repository):
    return set(Path(repository, "objects", "pack").iterdir())


def measure_packs(repository, excluded_files=frozenset()):
    files = list_pack_files(repository) - excluded_files
    return sum(file.stat().st_size for file in files if file.suffix in (".pack", ".idx")) / 1e6


def time_git_repack(replica, options, parent_directory):
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        copy = shutil.copytree(replica, Path(directory, "copy"), ignore=shutil.ignore_patterns("*.keep"))
        run_git(copy, "config", "extensions.preciousObjects", "false")
        old_files = list_pack_files(copy)  # Git may keep them beside its new pack.
        start, start_times = time.monotonic(), os.times()
        run_git(copy, "repack", "-q", "--no-write-bitmap-index", options)
        cpu_seconds = sum(os.times()[2:4]) - sum(start_times[2:4])
        print(
            f"git repack {options}: {measure_packs(copy, old_files):.1f} MB,"
            f" {time.monotonic() - start:.1f} s, {cpu_seconds:.1f} s of CPU"
        )


def time_gc(cluster, name, replica, *options):
    pids = [node["pid"] for node in cluster.run_command("cluster", "status")["nodes"] if node["namespace"] == "ns-1"]
    start, start_cpu = time.monotonic(), list(map(read_cpu_seconds, pids))
    cluster.run_command("repo", "gc", name, "--wait", *options)
    cpu = ", ".join(f"{read_cpu_seconds(pid) - begin:.1f}" for pid, begin in zip(pids, start_cpu))
    print(
        f"{' '.join(['repo gc', *options])}: {measure_packs(replica):.1f} MB,"
        f" {time.monotonic() - start:.1f} s, {cpu} s of CPU"
    )


def age_repository(cluster, name, push_count):
    cluster.call_api("/repositories", {"name": name, "namespace": "ns-1"})
    server, history, generator = MoverServer(cluster, name), History(100, 50), random.Random(1)
    for index in range(push_count):
        history.push_commit(server, replaces_tip=index > 1 and generator.random() < 0.05)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", help="holds the cluster (default: a temporary directory)")
    parser.add_argument("--pushes", type=int, default=50_000, help="default: %(default)s")
    parser.add_argument("--runs", type=int, default=3, help="each has a repository of its own (default: %(default)s)")
    options = parser.parse_args()
    names = [f"aged-{index}" for index in range(options.runs)]
    with start_cluster(options.directory) as cluster:
        with multiprocessing.Pool(len(names)) as pool:
            pool.starmap(age_repository, [(cluster, name, options.pushes) for name in names])
        replicas = [cluster.run_command("repo", "show", name)["copies"][-1]["replicas"][0]["path"] for name in names]
        time.sleep(5)  # Merges follow the flush of `repo show`.
        for name, replica in zip(names, replicas):
            print(f"before: {measure_packs(replica):.1f} MB")
            time_git_repack(replica, "-adf", options.directory)
            time_gc(cluster, name, replica)
            time_gc(cluster, name, replica, "--prune", "0s")


if __name__ == "__main__":
    main()
