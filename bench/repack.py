#!/usr/bin/env python3
"""Ages a repository with small pushes, and compares `repo gc` with `git repack` in size and time.

Usage: repack.py CLUSTER_DIRECTORY NAME [PUSH_COUNT]

The local cluster must be running. With PUSH_COUNT, the repository is created first. Each push edits
one line of a file, as a thin pack, and one in twenty replaces the previous commit.
"""

import base64
import hashlib
import http.client
import json
import multiprocessing
import os
import random
import shutil
import struct
import subprocess
import sys
import tempfile
import time
import urllib.parse
import zlib
from pathlib import Path

MOVER = os.environ.get("MOVER", str(Path(__file__).resolve().parent.parent / "bin" / "mover"))
BRANCH_COUNT = 8
DIRECTORY_COUNT = 20
FILES_PER_DIRECTORY = 40
TYPE_NUMBERS = {"commit": 1, "tree": 2, "blob": 3}
REF_DELTA = 7


def run_mover(cluster, *arguments):
    return json.loads(subprocess.check_output([MOVER, "--cluster", cluster, "--json", *arguments]))


def compute_id(kind, content):
    return hashlib.sha1(b"%s %d\0%s" % (kind.encode(), len(content), content)).digest()


def encode_varint(value):
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_delta(base, content):
    """Copies the common prefix and suffix, and inserts the rest."""
    limit = min(len(base), len(content))
    prefix = len(os.path.commonprefix([base, content]))
    suffix = min(len(os.path.commonprefix([base[::-1], content[::-1]])), limit - prefix)
    middle = content[prefix : len(content) - suffix]

    def encode_copy(offset, length):
        return b"\xff" + struct.pack("<II", offset, length)[:7] if length else b""

    parts = [middle[start : start + 127] for start in range(0, len(middle), 127)]
    return (
        encode_varint(len(base))
        + encode_varint(len(content))
        + encode_copy(0, prefix)
        + b"".join(bytes([len(part)]) + part for part in parts)
        + encode_copy(len(base) - suffix, suffix)
    )


def encode_entry(kind, content, base=None):
    data = content if base is None else encode_delta(base, content)
    first = (TYPE_NUMBERS[kind] if base is None else REF_DELTA) << 4 | len(data) & 15
    header = bytes([first | 0x80]) + encode_varint(len(data) >> 4)
    return header + (b"" if base is None else compute_id(kind, base)) + zlib.compress(data)


def encode_tree(mode, first_number, ids):
    """No two files have the same name, because git groups the objects of its search by name."""
    return b"".join(b"%s n%05d\0%s" % (mode, number, id_) for number, id_ in enumerate(ids, first_number))


def push_branch(url, token, name, branch, push_count):
    generator = random.Random(branch)
    words = [generator.randbytes(generator.randint(1, 5)).hex().encode() for _ in range(2000)]

    def create_line():
        return b" ".join(generator.choices(words, k=8)) + b"\n"

    file_count = DIRECTORY_COUNT * FILES_PER_DIRECTORY
    files = [[create_line() for _ in range(generator.randint(20, 600))] for _ in range(file_count)]
    blob_ids = [compute_id("blob", b"".join(lines)) for lines in files]

    def encode_directory(index):
        start = index * FILES_PER_DIRECTORY
        return encode_tree(b"100644", branch * file_count + start, blob_ids[start : start + FILES_PER_DIRECTORY])

    trees = [encode_directory(index) for index in range(DIRECTORY_COUNT)]
    entries = [encode_entry("blob", b"".join(lines)) for lines in files]
    entries += [encode_entry("tree", tree) for tree in trees]
    connection = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc)
    headers = {
        "Authorization": "Basic " + base64.b64encode(b"bench:" + token.encode()).decode(),
        "Content-Type": "application/x-git-receive-pack-request",
    }
    root, parent, tip = None, None, bytes(20)
    for index in range(push_count):
        previous_root = root
        root = encode_tree(b"40000", 90_000 + branch * DIRECTORY_COUNT, [compute_id("tree", tree) for tree in trees])
        if index > 0 and (parent is None or generator.random() >= 0.05):
            parent = tip
        identity = b"Bench <bench@example.invalid> %d +0000" % (1_700_000_000 + index)
        commit = b"tree %s\n%sauthor %s\ncommitter %s\n\n%s" % (
            compute_id("tree", root).hex().encode(),
            b"" if parent is None else b"parent %s\n" % parent.hex().encode(),
            identity,
            identity,
            create_line(),
        )
        entries = [encode_entry("commit", commit), encode_entry("tree", root, previous_root)] + entries
        pack = b"PACK" + struct.pack(">II", 2, len(entries)) + b"".join(entries)
        previous_tip, tip = tip, compute_id("commit", commit)
        command = f"{previous_tip.hex()} {tip.hex()} refs/heads/b{branch}\0report-status".encode()
        body = b"%04x%s0000%s%s" % (len(command) + 4, command, pack, hashlib.sha1(pack).digest())
        connection.request("POST", f"/{name}.git/git-receive-pack", body, headers)
        report = connection.getresponse().read()
        assert b"ok refs/" in report, report

        file_index = int(file_count ** generator.random()) - 1
        lines = files[file_index]
        base = b"".join(lines)
        position = generator.randrange(len(lines))
        lines[position : position + generator.randint(0, 1)] = [create_line()]
        blob_ids[file_index] = compute_id("blob", b"".join(lines))
        directory = file_index // FILES_PER_DIRECTORY
        base_tree, trees[directory] = trees[directory], encode_directory(directory)
        entries = [
            encode_entry("tree", trees[directory], base_tree),
            encode_entry("blob", b"".join(lines), base),
        ]


def measure_packs(repository):
    files = Path(repository, "objects", "pack").iterdir()
    return sum(file.stat().st_size for file in files if file.suffix in (".pack", ".idx")) / 1e6


def time_git_repack(replica, options):
    with tempfile.TemporaryDirectory() as directory:
        copy = shutil.copytree(replica, Path(directory, "copy"), ignore=shutil.ignore_patterns("*.keep"))
        git = ["git", "--git-dir", str(copy)]
        subprocess.check_call([*git, "config", "extensions.preciousObjects", "false"])
        start, start_times = time.monotonic(), os.times()
        subprocess.check_call([*git, "repack", "-q", "--no-write-bitmap-index", "-k", options])
        cpu_seconds = sum(os.times()[2:4]) - sum(start_times[2:4])
        print(
            f"git repack {options}: {measure_packs(copy):.1f} MB,"
            f" {time.monotonic() - start:.1f} s, {cpu_seconds:.1f} s of CPU"
        )


def read_cpu_seconds(nodes):
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes]
    return [(int(values[11]) + int(values[12])) / os.sysconf("SC_CLK_TCK") for values in fields]


def main(cluster, name, push_count=None):
    status = run_mover(cluster, "cluster", "status")
    if push_count:
        run_mover(cluster, "repo", "create", name)
        token = run_mover(cluster, "token", "create", "--scope", "write", "--resource", name)["token"]
        url, count = status["gatewayUrls"][0], int(push_count) // BRANCH_COUNT
        with multiprocessing.Pool(BRANCH_COUNT) as pool:
            pool.starmap(push_branch, [(url, token, name, branch, count) for branch in range(BRANCH_COUNT)])
    repository = run_mover(cluster, "repo", "show", name)
    replica = repository["copies"][-1]["replicas"][0]["path"]
    time.sleep(5)  # Merges follow the flush of `repo show`.
    print(f"before: {measure_packs(replica):.1f} MB")
    for options in ("-ad", "-adf"):
        time_git_repack(replica, options)
    members = [node for node in status["nodes"] if node["namespace"] == repository["namespace"]]
    start, start_cpu = time.monotonic(), read_cpu_seconds(members)
    run_mover(cluster, "repo", "gc", name, "--wait")
    cpu = ", ".join(f"{end - begin:.1f}" for begin, end in zip(start_cpu, read_cpu_seconds(members)))
    print(f"repo gc --wait: {measure_packs(replica):.1f} MB, {time.monotonic() - start:.1f} s, {cpu} s of CPU")


if __name__ == "__main__":
    main(*sys.argv[1:])
