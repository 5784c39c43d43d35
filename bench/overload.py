#!/usr/bin/env python3
"""Measures how soon a namespace recovers after it was offered twice its push capacity.

Usage: sudo unshare --net --mount bench/overload.py [--mover bin/mover] [--cores 2]
The cluster is temporary and has a loop device of its own. See journal/overload.md.
"""

import argparse
import asyncio
import base64
import http.client
import json
import multiprocessing
import os
import random
import re
import resource
import tempfile
import time
from collections import Counter, deque
from pathlib import Path

from failover import Cluster, create_pack, run_command

PROCESS_COUNT = 8
REPOSITORIES_PER_PROCESS = 250
BRANCH_COUNT = 16
CLOSED_LOOP_CLIENTS_PER_PROCESS = 24
DEADLINE_SECONDS = 2
NORMAL_FACTOR, NORMAL_SECONDS = 0.6, 10
OVERLOAD_FACTOR, OVERLOAD_SECONDS = 2, 25
RECOVERY_SECONDS = 20


class Generator:
    """Pushes to its own repositories. Like git, it does not repeat a refused request."""

    def __init__(self, index, address, token):
        self.address = address
        self.headers = (
            f"Host: {address}\r\nAuthorization: Basic {base64.b64encode(f'x:{token}'.encode()).decode()}\r\n"
            "Content-Type: application/x-git-receive-pack-request\r\n"
        )
        self.idle_connections = []
        # Each is a repository, a branch, and the values that the branch may have.
        self.idle_branches = deque(
            (f"overload/r{index}-{number}", f"refs/heads/b{branch}", {None})
            for branch in range(BRANCH_COUNT)
            for number in range(REPOSITORIES_PER_PROCESS)
        )
        self.samples = []

    async def send_request(self, connection, target, body=b""):
        reader, writer = connection
        writer.write(f"{target} HTTP/1.1\r\n{self.headers}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        if length := re.search(rb"content-length: (\d+)", head):
            content = await reader.readexactly(int(length[1]))
        else:
            content = b""
            while chunk := (await reader.readexactly(int(await reader.readline() or "0", 16) + 2))[:-2]:
                content += chunk
        if not head.startswith(b"http/1.1 200"):
            raise OSError("HTTP " + head[9:12].decode())
        return content

    async def push_commit(self, connection, name, branch, possible_ids):
        refs = await self.send_request(connection, f"GET /{name}.git/info/refs?service=git-receive-pack")
        match = re.search(rb"([0-9a-f]{40}) %s[\0\n]" % branch.encode(), refs)
        head_id = match[1].decode() if match else None
        if head_id not in possible_ids:
            raise AssertionError(f"{name} {branch} is {head_id}; expected one of {possible_ids}")
        commit_id, pack = create_pack(head_id)
        possible_ids.add(commit_id)
        command = f"{head_id or '0' * 40} {commit_id} {branch}\0report-status".encode()
        body = b"%04x%s0000%s" % (len(command) + 4, command, pack)
        report = await self.send_request(connection, f"POST /{name}.git/git-receive-pack", body)
        if f"ok {branch}".encode() not in report:
            raise OSError(report)
        possible_ids.intersection_update({commit_id})

    async def measure_push(self, start):
        """Records the intended start, the end, and the failure or None."""
        if not self.idle_branches:
            self.samples.append((start, start, "unsent"))
            return
        branch, connection = self.idle_branches.popleft(), None
        try:
            while self.idle_connections and self.idle_connections[-1][0].at_eof():
                self.idle_connections.pop()[1].close()
            if self.idle_connections:
                connection = self.idle_connections.pop()
            else:
                connection = await asyncio.open_connection(*self.address.split(":"))
            await self.push_commit(connection, *branch)
            self.idle_connections.append(connection)
            self.samples.append((start, time.monotonic(), None))
        except (OSError, asyncio.IncompleteReadError) as error:
            self.samples.append((start, time.monotonic(), str(error)[:30]))
            if connection:
                connection[1].close()
        self.idle_branches.append(branch)

    async def push_until(self, end):
        while time.monotonic() < end:
            await self.measure_push(time.monotonic())

    async def run_load(self, pipe):
        end = pipe.recv()
        await asyncio.gather(*(self.push_until(end) for _ in range(CLOSED_LOOP_CLIENTS_PER_PROCESS)))
        pipe.send(self.samples)
        self.samples = []
        start, phases = pipe.recv()
        max_lag_seconds = 0
        async with asyncio.TaskGroup() as tasks:
            for rate, end in phases:
                while (start := start + random.expovariate(rate)) < end:
                    if start > time.monotonic():
                        await asyncio.sleep(start - time.monotonic())
                    max_lag_seconds = max(max_lag_seconds, time.monotonic() - start)
                    tasks.create_task(self.measure_push(start))
        if max_lag_seconds > 1:
            print(f"a generator was {max_lag_seconds:.1f} s late", flush=True)
        pipe.send(self.samples)


def run_generator(pipe, index, address, token):
    connection = http.client.HTTPConnection(address, timeout=60)
    names = (f"overload/r{index}-{number}" for number in range(REPOSITORIES_PER_PROCESS))
    body = json.dumps({"items": [{"kind": "repository", "name": name} for name in names]})
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    connection.request("POST", "/api/v1/resources/bulk-create", body, headers)
    response = connection.getresponse()
    if response.status >= 300:
        raise SystemExit(f"cannot create the repositories: {response.read()}")
    asyncio.run(Generator(index, address, token).run_load(pipe))


def collect_samples(pipes, request):
    for pipe in pipes:
        pipe.send(request)
    return [sample for pipe in pipes for sample in pipe.recv()]


def describe_window(samples, start, seconds):
    """Describes the pushes that began in the window."""
    offered = [sample for sample in samples if start <= sample[0] < start + seconds]
    latencies = sorted(end - begin for begin, end, failure in offered if not failure)
    p99_millis = latencies[len(latencies) * 99 // 100] * 1000 if latencies else 0
    failures = dict(Counter(failure for _, _, failure in offered if failure))
    return f"{len(latencies) / seconds:.0f}/s, p99 {p99_millis:.0f} ms, failures {failures}"


def run_benchmark(cluster, options):
    processors = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, processors[: options.cores])
    arguments = ["cluster", "up", "--namespaces", "1", "--gateways", "1", "--json"]
    address = json.loads(cluster.run_mover(*arguments))["gatewayUrls"][0].removeprefix("http://")
    os.sched_setaffinity(0, processors[options.cores :])
    token = (cluster.directory / "admin.token").read_text().strip()
    pipes = []
    for index in range(PROCESS_COUNT):
        pipe, child_pipe = multiprocessing.Pipe()
        multiprocessing.Process(target=run_generator, args=(child_pipe, index, address, token), daemon=True).start()
        child_pipe.close()
        pipes.append(pipe)

    end = time.monotonic() + options.warmup
    samples = collect_samples(pipes, end)
    capacity = sum(not failure for begin, _, failure in samples if begin > end - 10) / 10
    start = time.monotonic()
    overload_start = start + NORMAL_SECONDS
    overload_end = overload_start + OVERLOAD_SECONDS
    phases = [
        (NORMAL_FACTOR * capacity / PROCESS_COUNT, overload_start),
        (OVERLOAD_FACTOR * capacity / PROCESS_COUNT, overload_end),
        (NORMAL_FACTOR * capacity / PROCESS_COUNT, overload_end + RECOVERY_SECONDS),
    ]
    samples = collect_samples(pipes, (start, phases))

    print(f"capacity: {capacity:.0f}/s; before: {describe_window(samples, start, NORMAL_SECONDS)}")
    print("overload:", describe_window(samples, overload_start, OVERLOAD_SECONDS))
    for second in range(8):
        print(f"second {second} after it:", describe_window(samples, overload_end + second, 1))
    print("later:", describe_window(samples, overload_end + 8, RECOVERY_SECONDS - 8))
    late_starts = [begin for begin, end, failure in samples if failure or end - begin > DEADLINE_SECONDS]
    print(f"the last failed or late push began {max(late_starts, default=overload_end) - overload_end:.1f} s after it")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mover", default=str(Path(__file__).resolve().parent.parent / "bin/mover"))
    parser.add_argument("--cores", type=int, default=2, help="of the cluster; the clients use the others")
    parser.add_argument("--warmup", type=int, default=40, help="seconds, of which the last 10 give the capacity")
    parser.add_argument("--logs", help="a directory that receives the nodes' logs")
    options = parser.parse_args()
    run_command("ip", "link", "set", "lo", "up")
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory(prefix="mover-overload-") as directory:
        image, mount_point = Path(directory, "disk"), Path(directory, "mount")
        mount_point.mkdir()
        run_command("mkfs.ext4", "-q", "-E", "lazy_itable_init=0,lazy_journal_init=0", str(image), "12G")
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
