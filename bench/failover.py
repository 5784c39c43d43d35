#!/usr/bin/env python3
"""Measures the slowest push and counts the elections while a namespace's members fail or stall.

Usage: sudo unshare --net --mount bench/failover.py [--mover bin/mover] [--faults a,b,...]
The cluster is temporary and has a loop device of its own. See journal/fast-failover.md.
"""

import argparse
import base64
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
import zlib
from pathlib import Path

SLOW_SECONDS = 0.2


def run_command(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def create_pack(parent_id):
    """Returns the id of a commit that replaces one file, and its pack."""
    entries = []

    def add_object(type_name, type_code, body):
        header, size = [type_code << 4 | len(body) & 15], len(body) >> 4
        while size:
            header[-1] |= 128
            header.append(size & 127)
            size >>= 7
        entries.append(bytes(header) + zlib.compress(body, 1))
        return hashlib.sha1(b"%s %d\0%s" % (type_name, len(body), body)).digest()

    tree_id = add_object(b"tree", 2, b"100644 file\0" + add_object(b"blob", 3, os.urandom(1500)))
    parent = f"parent {parent_id}\n" if parent_id else ""
    identity = "A <a@example.invalid> 1700000000 +0000"
    commit = f"tree {tree_id.hex()}\n{parent}author {identity}\ncommitter {identity}\n\nm\n"
    commit_id = add_object(b"commit", 1, commit.encode())
    pack = b"PACK" + struct.pack(">II", 2, len(entries)) + b"".join(entries)
    return commit_id.hex(), pack + hashlib.sha1(pack).digest()


class Writer(threading.Thread):
    """Pushes to one repository. Each push names the previous one, so a lost write fails the next."""

    def __init__(self, name, address, token, interval_seconds, stop_event):
        super().__init__(daemon=True)
        self.path = f"/{name}.git"
        self.connection = http.client.HTTPConnection(address, timeout=60)
        self.headers = {
            "Authorization": "Basic " + base64.b64encode(f"x:{token}".encode()).decode(),
            "Content-Type": "application/x-git-receive-pack-request",
        }
        self.interval_seconds = interval_seconds
        self.stop_event = stop_event
        self.samples = []
        self.error = None

    def send_request(self, method, suffix, body=None):
        self.connection.request(method, self.path + suffix, body, self.headers)
        return self.connection.getresponse().read()

    def run(self):
        head_id = None
        try:
            while not self.stop_event.wait(random.expovariate(1 / self.interval_seconds)):
                commit_id, pack = create_pack(head_id)
                command = f"{head_id or '0' * 40} {commit_id} refs/heads/main\0report-status"
                body = b"%04x%s0000%s" % (len(command) + 4, command.encode(), pack)
                start = time.monotonic()
                refs = self.send_request("GET", "/info/refs?service=git-receive-pack")
                report = self.send_request("POST", "/git-receive-pack", body)
                self.samples.append((start, time.monotonic()))
                if b"ok refs/heads/main" not in report or (head_id or "").encode() not in refs:
                    raise OSError(f"{self.path}: {refs[:200]} {report[:200]}")
                head_id = commit_id
        except (OSError, http.client.HTTPException) as error:
            self.error = error


class Cluster:
    def __init__(self, mover, mount_point):
        self.mover = mover
        self.mount_point = mount_point
        self.directory = mount_point / "cluster"

    def run_mover(self, *arguments):
        return run_command(self.mover, *arguments, "--cluster", str(self.directory))

    def get_pid(self, node_id):
        return json.loads((self.directory / "nodes" / node_id / "process.json").read_text())["pid"]

    def list_member_ids(self):
        return sorted(path.name for path in self.directory.glob("nodes/ns-1-*"))

    def find_leader(self):
        """Returns the highest term that has had a leader, and that leader."""
        logs = "".join(path.read_text() for path in self.directory.glob("nodes/ns-1-*/node.log"))
        matches = re.findall(r"the leader in term (\d+) is (ns-\S+)", logs)
        return max((int(term), node_id) for term, node_id in matches)

    def copy_logs(self, output_directory):
        os.makedirs(output_directory, exist_ok=True)
        for log in self.directory.glob("nodes/*/node.log"):
            shutil.copy(log, Path(output_directory, log.parent.name + ".log"))

    def measure_usage(self):
        """Returns the members' CPU time in ns, and their context switches."""
        rows = [
            path.read_text().split()
            for node_id in self.list_member_ids()
            for path in Path(f"/proc/{self.get_pid(node_id)}/task").glob("*/schedstat")
        ]
        return sum(int(row[0]) for row in rows), sum(int(row[2]) for row in rows)


def suspend_process(pid, seconds):
    os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(seconds)
    finally:
        os.kill(pid, signal.SIGCONT)


def stop_leader(cluster):
    suspend_process(cluster.get_pid(cluster.find_leader()[1]), 5)


def restart_silent_leader(cluster):
    node_id = cluster.find_leader()[1]
    os.kill(cluster.get_pid(node_id), signal.SIGSTOP)
    time.sleep(5)
    os.kill(cluster.get_pid(node_id), signal.SIGKILL)
    time.sleep(0.2)
    cluster.run_mover("cluster", "start-node", node_id)
    time.sleep(15)


def stall_disks(cluster):
    for _ in range(3):
        run_command("fsfreeze", "--freeze", str(cluster.mount_point))
        try:
            time.sleep(0.7)
        finally:
            run_command("fsfreeze", "--unfreeze", str(cluster.mount_point))
        time.sleep(1)


def steal_processor_time(cluster):
    """Suspends each member independently for a third of 20 s, in slices of up to 60 ms."""
    end = time.monotonic() + 20

    def suspend_repeatedly(pid):
        while time.monotonic() < end:
            suspend_process(pid, random.uniform(0, 0.06))
            time.sleep(random.uniform(0, 0.12))

    threads = [
        threading.Thread(target=suspend_repeatedly, args=[cluster.get_pid(node_id)])
        for node_id in cluster.list_member_ids()
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


FAULTS = {
    "none": lambda _cluster: time.sleep(5),
    "stop": stop_leader,
    "restart": restart_silent_leader,
    "disk": stall_disks,
    "steal": steal_processor_time,
}


def measure_fault(cluster, writers, fault, pause_seconds):
    term, start = cluster.find_leader()[0], time.monotonic()
    FAULTS[fault](cluster)
    time.sleep(pause_seconds)
    samples = [sample for writer in writers for sample in writer.samples if sample[1] > start]
    slowest = max(end - begin for begin, end in samples)
    slow_seconds = sorted({int(begin - start) for begin, end in samples if end - begin > SLOW_SECONDS})
    print(
        f"{fault}: slowest {slowest * 1000:.0f} ms, {cluster.find_leader()[0] - term} terms,"
        f" {len(samples)} pushes, slow in seconds {slow_seconds}",
        flush=True,
    )


def run_benchmark(cluster, options):
    arguments = ["cluster", "up", "--namespaces", "1", "--gateways", "1", "--json"]
    address = json.loads(cluster.run_mover(*arguments))["gatewayUrls"][0].removeprefix("http://")
    token = (cluster.directory / "admin.token").read_text().strip()
    stop_event = threading.Event()
    writers = []
    for index in range(options.writers):
        name = f"failover/r{index}"
        writer = Writer(name, address, token, options.writers / options.rate, stop_event)
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        body = json.dumps({"name": name})
        writer.connection.request("POST", "/api/v1/repositories", body, headers)
        response = writer.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise SystemExit(f"cannot create {name}: {content}")
        writers.append(writer)
        writer.start()
    time.sleep(options.warmup)
    for fault in options.faults.split(","):
        measure_fault(cluster, writers, fault, options.pause)
    stop_event.set()
    for writer in writers:
        writer.join()
    errors = [writer.error for writer in writers if writer.error]
    if errors:
        raise SystemExit(f"{len(errors)} writers failed; the first: {errors[0]}")
    if options.idle:
        time.sleep(15)  # Worker threads end meanwhile, and take their counters with them.
        before = cluster.measure_usage()
        time.sleep(options.idle)
        cpu_nanos, switch_count = (b - a for a, b in zip(before, cluster.measure_usage()))
        print(f"idle: {cpu_nanos / options.idle / 1e6:.1f} ms/s, {switch_count // options.idle} switches/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mover", default=str(Path(__file__).resolve().parent.parent / "bin/mover"))
    parser.add_argument("--faults", default="none,stop,stop,stop,disk,steal,restart")
    parser.add_argument("--rate", type=float, default=400, help="pushes/s without waiting")
    parser.add_argument("--writers", type=int, default=200)
    parser.add_argument("--warmup", type=int, default=20, help="seconds")
    parser.add_argument("--pause", type=int, default=5, help="seconds after each fault")
    parser.add_argument("--idle", type=int, default=0, help="seconds in which to measure the idle cost")
    parser.add_argument("--logs", help="a directory that receives the nodes' logs")
    options = parser.parse_args()
    if set(options.faults.split(",")) - FAULTS.keys():
        parser.error(f"--faults takes only {', '.join(FAULTS)}")
    run_command("ip", "link", "set", "lo", "up")
    with tempfile.TemporaryDirectory(prefix="mover-failover-") as directory:
        image, mount_point = Path(directory, "disk"), Path(directory, "mount")
        mount_point.mkdir()
        run_command("mkfs.ext4", "-q", str(image), "6G")
        run_command("mount", "-o", "loop", str(image), str(mount_point))
        cluster = Cluster(options.mover, mount_point)
        try:
            run_benchmark(cluster, options)
        finally:
            cluster.run_mover("cluster", "down")
            if options.logs:
                cluster.copy_logs(options.logs)
            run_command("umount", str(mount_point))


if __name__ == "__main__":
    main()
