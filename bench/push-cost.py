#!/usr/bin/env python3
"""Measures what a push and its advertisement cost one namespace and one gateway.

Usage: sudo unshare --net --mount bench/push-cost.py [--mover bin/mover] [--rate 100]
The cluster is temporary and has a loop device of its own. See journal/push-cost.md.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

BENCH_DIRECTORY = Path(__file__).resolve().parent


def run_command(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_workload(options):
    workload = json.loads((BENCH_DIRECTORY / "workloads/push-capacity.json").read_text())
    workload.update(namespaceCount=2, gatewayCount=1)
    workload["repositories"][1]["count"] = 1
    workload["traffic"].update(
        pushRate=options.rate,
        sourceFraction=1,
        warmupSeconds=options.warmup,
        referenceSeconds=options.seconds + 1,
    )
    return workload


def read_counters(mount_point):
    """Context switches omit the threads that have ended."""
    counters = Counter()
    for path in mount_point.glob("*/nodes/*/process.json"):
        if not path.parent.name.startswith(("ns-1-", "gateway")):
            continue
        process = Path("/proc", str(json.loads(path.read_text())["pid"]))
        fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
        counters["CPU ms"] += (int(fields[11]) + int(fields[12])) * 1000 / os.sysconf("SC_CLK_TCK")
        for task in (process / "task").iterdir():
            try:
                cpu_nanos, _, switch_count = map(int, (task / "schedstat").read_text().split())
                is_compiler = "Compiler" in (task / "comm").read_text()
            except OSError:
                continue  # The thread has ended.
            counters["switches"] += switch_count
            counters["of which compilation"] += cpu_nanos / 1e6 * is_compiler
    device = Path(run_command("findmnt", "-no", "SOURCE", str(mount_point)).strip()).name
    fields = Path("/sys/block", device, "stat").read_text().split()
    counters.update({"KiB written": int(fields[6]) / 2, "disk flushes": int(fields[15])})
    return counters


def measure_pushes(options, directory, mount_point):
    workload_file, log_file = directory / "workload.json", directory / "log"
    workload_file.write_text(json.dumps(create_workload(options)))
    arguments = ["bench", "push", "--directory", mount_point, "--workload", workload_file]
    with (
        log_file.open("w") as log,
        subprocess.Popen([options.mover, *arguments], stdout=log, stderr=log) as generator,
    ):
        while "Offering" not in log_file.read_text():
            if generator.poll() is not None:
                raise SystemExit(log_file.read_text())
            time.sleep(0.2)
        time.sleep(options.warmup)
        before = read_counters(mount_point)
        time.sleep(options.seconds)
        after = read_counters(mount_point)
    if generator.returncode != 0:
        raise SystemExit(log_file.read_text())
    push_count = options.rate * options.seconds
    costs = (f"{name} {(after[name] - before[name]) / push_count:.2f}" for name in after)
    print(*(line for line in log_file.read_text().splitlines() if line.startswith("Push at")))
    print(f"Each of {options.rate} pushes/s:", ", ".join(costs))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mover", default=str(BENCH_DIRECTORY.parent / "bin/mover"))
    parser.add_argument("--rate", type=int, default=100, help="pushes/s")
    parser.add_argument("--warmup", type=int, default=60, help="seconds")
    parser.add_argument("--seconds", type=int, default=40, help="the duration of the measurement")
    options = parser.parse_args()
    run_command("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(prefix="mover-push-cost-") as directory:
        image, mount_point = Path(directory, "disk"), Path(directory, "mount")
        mount_point.mkdir()
        run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", str(image), "8G")
        run_command("mount", "-o", "loop", str(image), str(mount_point))
        try:
            measure_pushes(options, Path(directory), mount_point)
        finally:
            run_command("umount", str(mount_point))


if __name__ == "__main__":
    main()
