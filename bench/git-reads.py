#!/usr/bin/env python3
"""Times clones, fetches and advertisements beside stock git, which has bitmaps and a commit graph.

Both servers get the same requests, alternately. The clients read each response and do not index it.
Prints one line for each figure, and exits with 1 if a request fails. See docs/benchmark.md.
"""

import argparse
import hashlib
import multiprocessing
import os
import random
import statistics
import subprocess
import time
import uuid
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from git_load import (
    BRANCH,
    ZERO_ID,
    GitServer,
    History,
    MoverServer,
    encode_command,
    encode_pack,
    push_refs,
    run_git,
    start_cluster,
)

CASES = ["single", "concurrent", "shallow", "tree", "refs", "busy"]
SHALLOW_CORE_COUNT = 8
BUSY_SECONDS = 15
BUSY_PUSH_RATE = 50

# The kind, the number of clients, and the requests a second of each.
BUSY_READERS = [("fetch", 10, 20), ("clone", 20, 5)]


def encode_fetch(want_id, *arguments):
    """A new agent line makes the request differ from all earlier ones, so no cached response answers it."""
    lines = ["thin-pack", "ofs-delta", "no-progress", f"want {want_id}", *arguments, "done"]
    return encode_command("fetch", lines, agent=uuid.uuid4().hex)


def discard_response(server, service, body=None):
    """Returns the size of the response."""
    buffer, size_bytes, tail = bytearray(1 << 20), 0, b""
    with server.open_service(service, body) as response:
        while length := response.readinto(buffer):
            size_bytes, tail = size_bytes + length, (tail + buffer[max(0, length - 200) : length])[-200:]
    if not tail.endswith(b"0000"):
        raise RuntimeError(f"the response of {service} ends with {tail!r} instead of a flush packet")
    return size_bytes


def count_objects(server, request):
    """Checks the pack's trailer, and returns the object count of its header."""
    pack = bytearray()
    with server.open_service("upload-pack", request) as response:
        while header := response.read(4):
            payload = response.read(max(0, int(header, 16) - 4))
            pack += payload[1:] if payload[:1] == b"\1" else b""
    if hashlib.sha1(memoryview(pack)[:-20]).digest() != pack[-20:]:
        raise RuntimeError(f"the pack of {len(pack)} bytes does not match its trailer")
    return int.from_bytes(pack[8:12], "big")


def print_figure(label, mover_value, git_value, unit, remark=""):
    print(f"{label}: {mover_value:.4g} {unit}, git {git_value:.4g}, {mover_value / git_value:.2f}x{remark}", flush=True)


def compare_fetch(label, servers, repeat_count, want_id, *arguments):
    durations, sizes = [[], []], [0, 0]
    for _ in range(repeat_count):
        for index, server in enumerate(servers):
            request, start = encode_fetch(want_id, *arguments), time.monotonic()
            sizes[index] = discard_response(server, "upload-pack", request)
            durations[index].append((time.monotonic() - start) * 1000)
    counts = [count_objects(server, encode_fetch(want_id, *arguments)) for server in servers]
    if counts[0] != counts[1] and not any(argument.startswith("have") for argument in arguments):
        raise RuntimeError(f"{label}: mover sent {counts[0]} objects, and git {counts[1]}")
    print_figure(label, *map(statistics.median, durations), "ms", f"; bytes {sizes[0] / sizes[1]:.2f}x")


def run_clients(function, client_count, *arguments):
    """Runs function(index, *arguments) in each of `client_count` processes. Returns the sum of results, and seconds."""
    with ProcessPoolExecutor(client_count) as pool:
        list(pool.map(time.sleep, [0.1] * client_count))
        start = time.monotonic()
        futures = [pool.submit(function, index, *arguments) for index in range(client_count)]
        return sum(future.result() for future in futures), time.monotonic() - start


def repeat_fetch(_, server, request, seconds):
    request_count, end = 0, time.monotonic() + seconds
    while request_count == 0 or time.monotonic() < end:
        discard_response(server, "upload-pack", request)
        request_count += 1
    return request_count


def repeat_push(_, server, seconds):
    history, push_count = History(1, 1, mean_file_bytes=1000, seed=uuid.uuid4().int), 0
    ref, end = f"refs/heads/{uuid.uuid4().hex}", time.monotonic() + seconds
    while time.monotonic() < end:
        discard_response(server, "receive-pack")
        history.push_commit(server, ref)
        push_count += 1
    return push_count


def compare_rates(label, servers, function, client_count, *arguments):
    results = [run_clients(function, client_count, server, *arguments) for server in servers]
    print_figure(label, *(count / seconds for count, seconds in results), "/s")


def create_bare_repository(path):
    run_git(".", "init", "--quiet", "--bare", "--initial-branch=master", str(path))
    for key, value in (("uploadpack.allowFilter", "true"), ("core.fsync", "all"), ("receive.autoGc", "false")):
        run_git(path, "config", key, value)
    return path


def optimize_repository(path):
    run_git(path, "repack", "-adbq", "--window=0")  # Keeps the stored deltas, which mover receives too.
    run_git(path, "commit-graph", "write", "--reachable", "--no-progress")
    run_git(path, "pack-refs", "--all")


def write_history(path, history, commit_count):
    entries = [entry for _ in range(commit_count) for entry in history.create_commit()]
    run_git(path, "index-pack", "--stdin", stdin=encode_pack(entries))
    run_git(path, "update-ref", BRANCH, history.tip)


def prepare_peer(directory, source):
    """Returns the path of stock git's repository for `source`, which later runs reuse."""
    path = directory / f"{Path(source).resolve().name.removesuffix('.git')}.peer"
    if not path.exists():
        partial = create_bare_repository(path.with_suffix(".partial"))
        if source == "generated":
            write_history(partial, History(100, 50, is_packed=True), 60_000)
        elif source == "large-tree":
            write_history(partial, History(1000, 300, mean_file_bytes=20), 6)
        else:
            run_git(partial, "fetch", "--quiet", "--keep", str(Path(source).resolve()), f"HEAD:{BRANCH}")
        optimize_repository(partial)
        partial.rename(path)
    return path


def create_repository(cluster, name):
    cluster.call_api("/repositories", {"name": name, "namespace": "ns-1"})
    return MoverServer(cluster, name)


def import_peer(cluster, path):
    server = create_repository(cluster, path.stem)
    run_git(path, "push", "--quiet", cluster.get_url(path.stem), BRANCH, "refs/tags/*:refs/tags/*")
    return server, GitServer(path)


def measure_single_requests(cluster, servers, tip):
    name = servers[0].name
    compare_fetch(f"{name} clone", servers, 3, tip)
    compare_fetch(f"{name} blob:none", servers, 5, tip, "filter blob:none")
    for commit_count in (1000, 50, 1):
        have_id = run_git(servers[1].path, "rev-parse", f"{tip}~{commit_count}")
        compare_fetch(f"{name} fetch of {commit_count}", servers, 5, tip, f"have {have_id}")
    compare_fetch(f"{name} first depth 1", servers, 1, tip, "deepen 1")
    for namespace in ("ns-2", "ns-1"):
        cluster.move_repository(name, namespace)
        compare_fetch(f"{name} first clone in {namespace}", servers, 1, tip)


def measure_concurrent_clones(servers, tip):
    durations = [
        [run_clients(repeat_fetch, 16, server, encode_fetch(tip), 0)[1] for server in servers] for _ in range(3)
    ]
    print_figure(f"{servers[0].name} 16 clones", *map(statistics.median, zip(*durations)), "s")


def set_affinity(pids, cores):
    for pid in pids:
        command = ["taskset", "--all-tasks", "--cpu-list", "--pid", ",".join(map(str, cores)), str(pid)]
        # A thread that ends meanwhile fails the command.
        if all(subprocess.run(command, capture_output=True).returncode for _ in range(10)):
            raise RuntimeError(f"cannot set the affinity of process {pid}")


def measure_shallow_clones(cluster, servers, tip):
    cores = sorted(os.sched_getaffinity(0))
    pids = [os.getpid(), *(node["pid"] for node in cluster.run_command("cluster", "status")["nodes"])]
    set_affinity(pids, cores[:SHALLOW_CORE_COUNT])
    compare_rates(f"{servers[0].name} equal depth 1", servers, repeat_fetch, 32, encode_fetch(tip, "deepen 1"), 3)
    set_affinity(pids, cores)


def measure_pushes(cluster):
    peer = create_bare_repository(Path(cluster.directory).with_name("refs.peer"))
    servers = create_repository(cluster, "refs"), GitServer(peer)
    history = History(1, 1)
    pack = encode_pack(history.create_commit())
    refs = [f"refs/pull/{index}/head" for index in range(100_000)]
    for server in servers:
        push_refs(server, [(ZERO_ID, history.tip, BRANCH)], pack)
    push_refs(servers[0], [(ZERO_ID, history.tip, ref) for ref in refs], encode_pack([]))
    (peer / "packed-refs").write_text("".join(f"{history.tip} {ref}\n" for ref in refs))
    optimize_repository(peer)
    run_clients(repeat_push, 16, servers[0], 4)  # Warms up the JIT compilers.
    compare_rates("pushes, 100,000 refs", servers, repeat_push, 16, 3)

    cluster.run_command("repo", "policy", "refs", "--hide", "refs/pull/*")
    run_git(peer, "config", "receive.hideRefs", "refs/pull")
    admin_token = cluster.token
    cluster.token = cluster.call_api("/tokens", {"scope": "write", "resource": "refs"})["token"]
    compare_rates("pushes, hidden", servers, repeat_push, 16, 3)
    cluster.token = admin_token


def run_open_loop(rate, end, send_request):
    """Returns the latency of each request from its intended start, or None for a failed one."""
    latencies, due = [], time.monotonic() + random.random() / rate
    while due < end:
        time.sleep(max(0, due - time.monotonic()))
        try:
            send_request()
            latencies.append(time.monotonic() - due)
        except Exception as error:
            print(f"A request failed: {error!r}", flush=True)
            latencies.append(None)
        due += 1 / rate
    return latencies


def read_busy_repository(server, kind, rate, end, commit_ids):
    """Lists the branch and fetches its tip. The listing must show every push that was acknowledged before it."""

    def send_request():
        min_index = acknowledged_index.value
        listing = encode_command("ls-refs", ["peel", "symrefs", "ref-prefix refs/heads/"])
        with server.open_service("upload-pack", listing) as response:
            index = commit_ids.index(response.read()[4:44].decode())
        if index < min_index:
            raise RuntimeError(f"the listing shows push {index} after push {min_index} was acknowledged")
        argument = "deepen 1" if kind == "clone" else f"have {commit_ids[index - 1]}"
        lines = ["thin-pack", "ofs-delta", "include-tag", f"want {commit_ids[index]}", argument, "done"]
        discard_response(server, "upload-pack", encode_command("fetch", lines))

    return run_open_loop(rate, end, send_request)


def move_twice(cluster):
    durations = []
    for namespace in ("ns-2", "ns-1"):
        time.sleep(BUSY_SECONDS / 4)
        durations.append(cluster.move_repository("busy", namespace))
    return durations, time.monotonic()


def measure_busy_move(cluster):
    server, history = create_repository(cluster, "busy"), History(20, 40)
    packs, commit_ids = [], [ZERO_ID]
    for _ in range(500 + BUSY_PUSH_RATE * BUSY_SECONDS):
        packs.append(encode_pack(history.create_commit()))
        commit_ids.append(history.tip)

    def push_next_commit():
        index = acknowledged_index.value
        push_refs(server, [(commit_ids[index], commit_ids[index + 1], BRANCH)], packs[index])
        acknowledged_index.value = index + 1

    for _ in range(500):
        push_next_commit()
    readers = [(kind, rate) for kind, client_count, rate in BUSY_READERS for _ in range(client_count)]
    with ProcessPoolExecutor(len(readers) + 1) as pool:
        end = time.monotonic() + BUSY_SECONDS
        moves = pool.submit(move_twice, cluster)
        futures = [(kind, pool.submit(read_busy_repository, server, kind, rate, end, commit_ids)) for kind, rate in readers]
        latencies = {"push": run_open_loop(BUSY_PUSH_RATE, end, push_next_commit)}
        for kind, future in futures:
            latencies.setdefault(kind, []).extend(future.result())
    move_durations, last_move_end = moves.result()
    if last_move_end > end or any(None in values for values in latencies.values()):
        raise RuntimeError(f"a request failed, or the moves of {move_durations} s ended after the load")
    print("busy: moves " + ", ".join(f"{seconds:.1f}" for seconds in move_durations) + " s, 0 failed requests")
    for kind, values in latencies.items():
        p50, p99 = (statistics.quantiles(values, n=100)[index] * 1000 for index in (49, 98))
        print(f"busy {kind}: {len(values)}, p50 {p50:.0f} ms, p99 {p99:.0f}, max {max(values) * 1000:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sources", nargs="*", default=["generated"], help="git repositories (default: a generated one)")
    parser.add_argument("--directory", type=Path, required=True, help="holds the cluster, and keeps git's repositories")
    parser.add_argument("--cases", default=",".join(CASES), help="default: %(default)s")
    parser.add_argument("--prepare", action="store_true", help="only create git's repositories")
    options = parser.parse_args()
    directory, cases = options.directory.resolve(), set(options.cases.split(","))
    if not cases <= set(CASES):
        parser.error(f"--cases has the unknown values {sorted(cases - set(CASES))}")
    directory.mkdir(parents=True, exist_ok=True)
    peers = [prepare_peer(directory, source) for source in options.sources if cases & set(CASES[:3])]
    tree_peer = prepare_peer(directory, "large-tree") if "tree" in cases else None
    if options.prepare:
        return
    with start_cluster(directory) as cluster:
        imports = [import_peer(cluster, path) for path in peers]
        if "tree" in cases:
            tip, parent = run_git(tree_peer, "rev-parse", "HEAD", "HEAD~").split()
            compare_fetch("1 commit, 300,000 files", import_peer(cluster, tree_peer), 21, tip, f"have {parent}")
        if "refs" in cases:
            measure_pushes(cluster)
        if "busy" in cases:
            measure_busy_move(cluster)
        for servers in imports:
            tip = run_git(servers[1].path, "rev-parse", "HEAD")
            if "single" in cases:
                measure_single_requests(cluster, servers, tip)
            if "concurrent" in cases:
                measure_concurrent_clones(servers, tip)
            if "shallow" in cases:
                measure_shallow_clones(cluster, servers, tip)
        print(f"reads by origin: {cluster.count_reads_by_origin()}")


if __name__ == "__main__":
    multiprocessing.set_start_method("fork")
    acknowledged_index = multiprocessing.Value("q", 0)  # The clients of the busy case inherit it.
    main()
