#!/usr/bin/env python3
"""Runs bench/fleet/one-host.sh with the given arguments, and samples the nodes that it starts.

usage: drain-time-sampler.py OUTPUT_DIRECTORY [--thread-dumps] COMMAND...   (as root; see drain-time.md)
"""

import json
import os
import re
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.25
API_INTERVAL_SECONDS = 2
DUMP_INTERVAL_SECONDS = 3


def read_text(path: str) -> str:
    """Returns an empty string for a process or thread that has ended."""
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def list_threads(process_id: int) -> list[str]:
    try:
        return [f"/proc/{process_id}/task/{name}" for name in os.listdir(f"/proc/{process_id}/task")]
    except OSError:
        return []


def find_nodes(parent_id: int) -> dict[int, Path]:
    """Maps the descendants that are nodes to their configuration files."""
    match = re.search(r"--config\0([^\0]+/hosts/[^\0]+)", read_text(f"/proc/{parent_id}/cmdline"))
    if match and read_text(f"/proc/{parent_id}/comm") == "java\n":
        return {parent_id: Path(match[1])}
    nodes: dict[int, Path] = {}
    for child_id in read_text(f"/proc/{parent_id}/task/{parent_id}/children").split():
        nodes |= find_nodes(int(child_id))
    return nodes


def sample_node(process_id: int, config_file: Path) -> dict[str, Any] | None:
    fields = read_text(f"/proc/{process_id}/stat").rpartition(") ")[2].split()
    interface = re.search(r"eth0:(.*)", read_text(f"/proc/{process_id}/net/dev"))
    if not fields or not interface:
        return None
    states = [read_text(f"{thread}/stat").rpartition(") ")[2][:1] for thread in list_threads(process_id)]
    return {
        "host": config_file.parent.name,
        "node": config_file.name.split(".")[0],
        "cpuTicks": int(fields[11]) + int(fields[12]),
        "sentBytes": int(interface[1].split()[8]),
        "runnableCount": states.count("R"),
        "uninterruptibleCount": states.count("D"),
    }


def save_moves(nodes: dict[int, Path], output_directory: Path) -> None:
    for process_id, config_file in nodes.items():
        if config_file.name.startswith("gateway-1."):
            site_directory = config_file.parents[2]
            response = subprocess.run(
                ["nsenter", "--net", "--target", str(process_id), "curl", "--silent", "--fail", "--max-time", "5",
                 "--noproxy", "*", "--cacert", str(site_directory / "ca-cert.pem"), "--header", "@-",
                 f"https://{config_file.parent.name}:8443/api/v1/moves?limit=1000"],
                input="Authorization: Bearer " + read_text(str(site_directory / "admin.token")).strip(),
                capture_output=True, text=True)
            if response.returncode == 0:
                (output_directory / "moves.json").write_text(response.stdout)


def dump_threads(nodes: dict[int, Path], output_directory: Path) -> None:
    moves_file = output_directory / "moves.json"
    if not re.search('"(QUEUED|COPYING|CUTOVER)"', read_text(str(moves_file))):
        return
    dumps = []
    for process_id, config_file in nodes.items():
        if config_file.name.startswith("ns-"):
            dump_file = output_directory / f"dump-{config_file.name.split('.')[0]}-{time.time_ns() // 10**6}.json"
            dumps.append(subprocess.Popen(
                [os.environ["JAVA_HOME"] + "/bin/jcmd", str(process_id), "Thread.dump_to_file", "-format=json", str(dump_file)],
                stdout=subprocess.DEVNULL))
    for dump in dumps:
        dump.wait()


def main() -> int:
    output_directory = Path(sys.argv[1]).resolve()
    output_directory.mkdir(parents=True)
    dumps_threads = sys.argv[2] == "--thread-dumps"
    benchmark = subprocess.Popen([*sys.argv[2 + dumps_threads:], "--output", str(output_directory)])

    def repeat_action(action: Any, interval_seconds: float) -> None:
        while benchmark.poll() is None:
            action(find_nodes(benchmark.pid), output_directory)
            time.sleep(interval_seconds)

    threading.Thread(target=repeat_action, args=(save_moves, API_INTERVAL_SECONDS)).start()
    if dumps_threads:
        threading.Thread(target=repeat_action, args=(dump_threads, DUMP_INTERVAL_SECONDS)).start()
    with open(output_directory / "samples.jsonl", "w") as samples_file:
        while benchmark.poll() is None:
            start_seconds = time.time()
            sample = {
                "millis": int(start_seconds * 1000),
                "hostCpuTicks": [int(field) for field in read_text("/proc/stat").split()[1:9]],
                "diskStats": read_text("/proc/diskstats"),
                "nodes": [node for item in find_nodes(benchmark.pid).items() if (node := sample_node(*item))],
            }
            print(json.dumps(sample), file=samples_file)
            time.sleep(max(0, start_seconds + SAMPLE_INTERVAL_SECONDS - time.time()))
    return benchmark.returncode


if __name__ == "__main__":
    sys.exit(main())
