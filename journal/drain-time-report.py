#!/usr/bin/env python3
"""Summarizes an output directory of drain-time-sampler.py. usage: drain-time-report.py DIRECTORY DEVICE"""

import json
import math
import sys
from collections import Counter
from pathlib import Path
from typing import Any

MEBIBYTE = 1 << 20
TICKS_PER_SECOND = 100
ROLE_BY_ADDRESS_PREFIX = {"10.0.0.1": "source", "10.0.0.2": "destination", "10.0.0.3": "directory", "10.0.0.4": "gateway"}
# The first frame that a stack contains decides. Other threads only wait for these.
ACTIVITY_BY_FRAME = {
    ("PacedQueue.beginWork", "awaitUplink"): "waits for the scheduler's uplink rate",
    ("PacedQueue.beginWork", "awaitProcessor"): "waits for the scheduler's processor rate",
    ("PacedQueue.beginWork",): "waits for the scheduler's disk rate",
    ("runDiskOperation",): "reads or writes the disk",
    ("DurableFiles.forceChannel",): "syncs a file",
    ("PieceContent.send",): "sends a piece",
    ("PieceCache.getPiece", "Connection.readBytes"): "waits for a piece from another node",
    ("PieceRelay.fetchPiece",): "waits for a piece from another node",
    ("RelayedSnapshot.receivePiece",): "waits for a piece from another node",
    ("RaftLog.commitCommand",): "waits for a commit",
}


def format_quantiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return " / ".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:.1f}" for share in (0.5, 0.9, 1))


def print_phases(directory: Path, moves: list[dict[str, Any]], start_millis: int) -> None:
    print("Seconds until 50% / 90% / all")
    for field in ("startedAtMillis", "firstPauseAtMillis", "switchedAtMillis", "finishedAtMillis"):
        print(f"  moves, {field}:", format_quantiles([(move[field] - start_millis) / 1000 for move in moves if move[field]]))
    for namespace in sorted({move["to"] for move in moves}):
        inbound = [move for move in moves if move["to"] == namespace]
        print(f"  {namespace}: last switch {(max(move['switchedAtMillis'] for move in inbound) - start_millis) / 1000:.1f},",
              f"{len(inbound)} moves, {sum(move['totalBytes'] for move in inbound) / MEBIBYTE:.0f} MiB")
    for samples_file in sorted(directory.glob("run-1/samples-*.txt")):
        rows = [row for line in samples_file.read_text().splitlines() if (row := [int(field) for field in line.split()])[0] >= start_millis]
        end_row = next((row for row in rows if row[3] == 0), rows[-1])
        sent_bytes = end_row[1] - rows[0][1]
        sent_seconds = [next(row[0] - start_millis for row in rows if row[1] - rows[0][1] >= share * sent_bytes) / 1000 for share in (0.5, 0.9, 0.99)]
        print(f"  {samples_file.stem}: 50/90/99% of {sent_bytes / MEBIBYTE:.0f} MiB sent at {sent_seconds},",
              f"{end_row[3]} copies at {(end_row[0] - start_millis) / 1000:.1f}")
    print("Last moves: MiB, started, first pause, switched, finished")
    for move in sorted(moves, key=lambda move: move["switchedAtMillis"])[-6:]:
        print(f"  {move['name']} {move['totalBytes'] / MEBIBYTE:.1f}", [round((move[field] - start_millis) / 1000, 1)
              for field in ("startedAtMillis", "firstPauseAtMillis", "switchedAtMillis", "finishedAtMillis")], move["pauseCount"])


def print_usage(samples: list[dict[str, Any]], device: str) -> None:
    seconds = (samples[-1]["millis"] - samples[0]["millis"]) / 1000
    print(f"{len(samples)} samples in {seconds:.1f} s")
    for host in sorted({node["host"] for node in samples[0]["nodes"]}):
        series = [[node for node in sample["nodes"] if node["host"] == host] for sample in samples]
        cores = (sum(node["cpuTicks"] for node in series[-1]) - sum(node["cpuTicks"] for node in series[0])) / TICKS_PER_SECOND / seconds
        states = [(sum(node["runnableCount"] for node in nodes), sum(node["uninterruptibleCount"] for node in nodes)) for nodes in series]
        print(f"  {ROLE_BY_ADDRESS_PREFIX[host[:-1]]} {host}: {cores:.2f} cores,",
              f"sent {(series[-1][0]['sentBytes'] - series[0][0]['sentBytes']) / MEBIBYTE / seconds:.1f} MiB/s,",
              f"runnable {sum(state[0] > 0 for state in states) / len(states):.0%} (mean {sum(state[0] for state in states) / len(states):.1f} threads),",
              f"uninterruptible {sum(state[1] > 0 for state in states) / len(states):.0%},",
              f"neither {sum(state == (0, 0) for state in states) / len(states):.0%}")
    ticks = [last - first for first, last in zip(samples[0]["hostCpuTicks"], samples[-1]["hostCpuTicks"])]
    print(f"  host: idle {(ticks[3] + ticks[4]) / sum(ticks):.0%}, stolen {ticks[7] / sum(ticks):.1%}")
    first, last = ([int(field) for line in sample["diskStats"].splitlines() if line.split()[2] == device for field in line.split()[3:]]
                   for sample in (samples[0], samples[-1]))
    print(f"  {device}: read {(last[2] - first[2]) / 2048 / seconds:.0f} MiB/s, written {(last[6] - first[6]) / 2048 / seconds:.0f} MiB/s,",
          f"busy {(last[9] - first[9]) / 1000 / seconds:.0%}, {(last[15] - first[15]) / seconds:.0f} flushes/s")


def print_activities(directory: Path, start_millis: int, end_millis: int) -> None:
    for role, pattern in (("source", "dump-ns-1-*"), ("destination", "dump-ns-[2-9]-*")):
        counts: Counter[str] = Counter()
        for dump_file in directory.glob(pattern):
            if start_millis <= int(dump_file.stem.rpartition("-")[2]) <= end_millis:
                for container in json.loads(dump_file.read_text())["threadDump"]["threadContainers"]:
                    for thread in container["threads"]:
                        stack = " ".join(thread["stack"])
                        if (".transfer." in stack or "BackgroundScheduler" in stack or "RaftLog.commitCommand" in stack) and "DelayProbes" not in stack and ".access.Write" not in stack:
                            counts[next((name for frames, name in ACTIVITY_BY_FRAME.items() if all(frame in stack for frame in frames)),
                                        "runs other code" if thread["state"] == "RUNNABLE" and "Connection.readBytes" not in stack else "")] += 1
        del counts[""]
        for name, count in counts.most_common():
            print(f"  {role}: {count / counts.total():.0%} ({count}) {name}")


def main() -> None:
    directory = Path(sys.argv[1])
    start_millis = json.loads((directory / "run-1/shard-0.json").read_text())["drain"]["startMillis"]
    moves = json.loads((directory / "moves.json").read_text())["items"]
    print(Counter(move["state"] for move in moves))
    moves = [move for move in moves if move["switchedAtMillis"]]
    end_millis = sorted(move["switchedAtMillis"] for move in moves)[math.ceil(0.9 * len(moves)) - 1]
    samples = [json.loads(line) for line in (directory / "samples.jsonl").read_text().splitlines()]
    print_phases(directory, moves, start_millis)
    print("The 15 s before the drain")
    print_usage([sample for sample in samples if start_millis - 15000 <= sample["millis"] < start_millis], sys.argv[2])
    print("Until 90% of the moves had switched")
    print_usage([sample for sample in samples if start_millis <= sample["millis"] <= end_millis], sys.argv[2])
    print_activities(directory, start_millis, end_millis)


if __name__ == "__main__":
    main()
