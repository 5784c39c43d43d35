"""A temporary cluster, a minimal smart-HTTP client and a history generator, for the git benchmarks."""

import base64
import contextlib
import hashlib
import http.client
import json
import os
import random
import re
import struct
import subprocess
import tempfile
import time
import zlib
from pathlib import Path

MOVER = os.environ.get("MOVER", str(Path(__file__).resolve().parent.parent / "bin" / "mover"))
ZERO_ID = "0" * 40
BRANCH = "refs/heads/master"
TYPE_NUMBERS = {"commit": 1, "tree": 2, "blob": 3}
REF_DELTA = 7
MAX_IDLE_SECONDS = 10


class Cluster:
    """A client of a local cluster, for one thread. It can be passed to another process."""

    def __init__(self, directory):
        self.directory = str(directory)
        self.address = json.loads(Path(directory, "cluster.json").read_text())["gatewayUrls"][0].removeprefix("http://")
        self.token = Path(directory, "admin.token").read_text().strip()
        self.connection, self.last_use = None, 0

    def __getstate__(self):
        return {**self.__dict__, "connection": None}

    def run_command(self, *arguments):
        return json.loads(subprocess.check_output([MOVER, "--cluster", self.directory, "--json", *arguments]))

    def get_url(self, name):
        return f"http://bench:{self.token}@{self.address}/{name}.git"

    def open_response(self, path, body=None, headers=None):
        """The caller reads the whole response before its next request."""
        if self.connection is None or time.monotonic() - self.last_use > MAX_IDLE_SECONDS:
            self.connection = http.client.HTTPConnection(self.address, timeout=300)
        self.last_use = time.monotonic()
        credential = base64.b64encode(f"bench:{self.token}".encode()).decode()
        authorization = f"Bearer {self.token}" if path.startswith("/api") else f"Basic {credential}"
        method = "GET" if body is None else "POST"
        self.connection.request(method, path, body, {"Authorization": authorization, **(headers or {})})
        response = self.connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{path}: status {response.status}: {response.read()[:200]!r}")
        return response

    def call_api(self, path, body=None):
        return json.load(self.open_response("/api/v1" + path, None if body is None else json.dumps(body).encode()))

    def move_repository(self, name, namespace):
        """Returns the seconds until the move has switched."""
        start = time.monotonic()
        move_id = self.call_api("/moves", {"name": name, "to": namespace})["id"]
        while (state := self.call_api(f"/moves/{move_id}")["state"]) not in ("SWITCHED", "COMPLETED"):
            if time.monotonic() - start > 120:
                raise RuntimeError(f"the move of {name} to {namespace} is {state} after 120 s")
            time.sleep(0.02)
        return time.monotonic() - start

    def count_reads_by_origin(self):
        metrics = self.open_response("/api/v1/metrics").read().decode()
        return dict(re.findall(r'streamed_reads_total\{origin="(\w+)"\} (\d+)', metrics))


class MoverServer:
    """One repository of a cluster."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name

    def open_service(self, service, body=None):
        """Without `body`, opens the advertisement."""
        if body is None:
            return self.cluster.open_response(f"/{self.name}.git/info/refs?service=git-{service}")
        headers = {"Content-Type": f"application/x-git-{service}-request"}
        if service == "upload-pack":
            headers["Git-Protocol"] = "version=2"
        return self.cluster.open_response(f"/{self.name}.git/git-{service}", body, headers)


class GitServer:
    """The commands that git http-backend runs, on a pipe and without its HTTP server."""

    def __init__(self, path):
        self.path = str(path)

    @contextlib.contextmanager
    def open_service(self, service, body=None):
        command = ["git", service, "--stateless-rpc", *(["--advertise-refs"] if body is None else []), self.path]
        environment = {**os.environ, "GIT_PROTOCOL": "version=2" if service == "upload-pack" else ""}
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment) as process:
            process.stdin.write(body or b"")
            process.stdin.close()
            yield process.stdout


@contextlib.contextmanager
def start_cluster(parent_directory):
    """Yields a cluster of two namespaces and one gateway, in a new directory that is then removed."""
    with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
        command = [MOVER, "--cluster", f"{directory}/cluster", "cluster"]
        options = "--namespaces 2 --gateways 1 --set sweep.oldCopyRetention=0s --set leaders.stabilityPeriod=0s"
        try:
            subprocess.run([*command, "up", *options.split()], check=True, stdout=subprocess.DEVNULL)
            yield Cluster(f"{directory}/cluster")
        finally:
            subprocess.run([*command, "down"], check=True, stdout=subprocess.DEVNULL)


def run_git(path, *arguments, stdin=None):
    return subprocess.check_output(["git", "-C", str(path), *arguments], input=stdin).decode().strip()


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def encode_packet(text):
    return b"%04x%s" % (len(text) + 4, text.encode())


def encode_command(command, arguments, agent="bench"):
    lines = b"".join(encode_packet(argument + "\n") for argument in arguments)
    return encode_packet(f"command={command}\n") + encode_packet(f"agent={agent}\n") + b"0001" + lines + b"0000"


def push_refs(server, updates, pack):
    """Pushes `updates`, each (old_id, new_id, ref). Raises RuntimeError unless all are accepted."""
    lines = [" ".join(update) for update in updates]
    lines[0] += "\0 report-status"
    with server.open_service("receive-pack", b"".join(map(encode_packet, lines)) + b"0000" + pack) as response:
        report = response.read()
    if report.count(b"ok refs/") != len(updates):
        raise RuntimeError(f"the push of {updates[0]} was rejected: {report[:300]!r}")


def compute_id(kind, content):
    return hashlib.sha1(b"%s %d\0%s" % (kind.encode(), len(content), content)).digest()


def encode_varint(value):
    encoded = bytearray()
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes(encoded) + bytes([value])


def encode_entry(type_number, data, base_id=b""):
    header = bytes([0x80 | type_number << 4 | len(data) & 15]) + encode_varint(len(data) >> 4)
    return header + base_id + zlib.compress(data)


def encode_object(kind, content):
    return encode_entry(TYPE_NUMBERS[kind], content)


def apply_edits(kind, base, edits):
    """Applies `edits`, each (offset, removed_length, inserted) and in order. Returns the result and its delta entry."""
    parts, instructions, position = [], [], 0
    for offset, removed_length, inserted in [*edits, (len(base), 0, b"")]:
        parts += [base[position:offset], inserted]
        if offset > position:
            instructions.append(b"\xff" + struct.pack("<II", position, offset - position)[:7])
        for start in range(0, len(inserted), 127):
            instructions += [bytes([min(127, len(inserted) - start)]), inserted[start : start + 127]]
        position = offset + removed_length
    content = b"".join(parts)
    delta = encode_varint(len(base)) + encode_varint(len(content)) + b"".join(instructions)
    return content, encode_entry(REF_DELTA, delta, compute_id(kind, base))


def encode_pack(entries):
    pack = b"PACK" + struct.pack(">II", 2, len(entries)) + b"".join(entries)
    return pack + hashlib.sha1(pack).digest()


class History:
    """A branch of text files in one level of directories. Each commit edits up to three files, with a skew."""

    def __init__(self, directory_count, files_per_directory, mean_file_bytes=12_000, is_packed=False, seed=1):
        """`is_packed` gives the larger edits, bounded files and short delta chains of a long, repacked history."""
        self.random = random.Random(seed)
        alphabet = "abcdefghijklmnopqrstuvwxyz_"
        self.words = ["".join(self.random.choices(alphabet, k=self.random.randint(2, 10))) for _ in range(2000)]
        self.files_per_directory, self.is_packed = files_per_directory, is_packed
        self.max_file_bytes, self.edit_scale = (16_000, 15) if is_packed else (1 << 20, 1)
        self.timestamp, self.tip, self.parent = 1_600_000_000, ZERO_ID, ZERO_ID
        self.files = [
            self.create_text(int(self.random.expovariate(1 / mean_file_bytes)) + 100)
            for _ in range(directory_count * files_per_directory)
        ]
        self.trees = [
            b"".join(
                b"100644 file%05d.c\0" % index + compute_id("blob", self.files[first + index])
                for index in range(files_per_directory)
            )
            for first in range(0, len(self.files), files_per_directory)
        ]
        self.root = b"".join(
            b"40000 module%05d\0" % index + compute_id("tree", tree) for index, tree in enumerate(self.trees)
        )

    def create_text(self, size_bytes):
        return (" ".join(self.random.choices(self.words, k=size_bytes // 7 + 1)) + "\n").encode()

    def create_commit(self, replaces_tip=False):
        """Advances `tip` and returns the entries of a thin pack. The first commit has every file."""
        if self.tip == ZERO_ID:
            entries = [encode_object("tree", tree) for tree in (self.root, *self.trees)]
            entries += [encode_object("blob", file) for file in self.files]
        else:
            entries = self.edit_files()
        self.timestamp += 60
        self.parent = self.parent if replaces_tip else self.tip
        parent_line = "" if self.parent == ZERO_ID else f"parent {self.parent}\n"
        identity = f"Bench <bench@example.invalid> {self.timestamp} +0000"
        tree_id = compute_id("tree", self.root).hex()
        commit = f"tree {tree_id}\n{parent_line}author {identity}\ncommitter {identity}\n\nEdit\n".encode()
        self.tip = compute_id("commit", commit).hex()
        return [encode_object("commit", commit), *entries]

    def push_commit(self, server, ref=BRANCH, replaces_tip=False):
        old_id = self.tip
        pack = encode_pack(self.create_commit(replaces_tip))
        push_refs(server, [(old_id, self.tip, ref)], pack)

    def edit_object(self, kind, base, edits):
        content, entry = apply_edits(kind, base, edits)
        return content, encode_object(kind, content) if self.is_packed and self.random.random() < 0.05 else entry

    def edit_files(self):
        ranks = [int(len(self.files) * self.random.random() ** 3) for _ in range(self.random.randint(1, 3))]
        indexes = [rank * 7919 % len(self.files) for rank in ranks]
        entries, root_edits = [], []
        for directory, index in sorted({index // self.files_per_directory: index for index in indexes}.items()):
            file, inserted = self.files[index], self.create_text(self.edit_scale * self.random.randint(40, 300))
            offset = self.random.randrange(len(file))
            removed_length = self.edit_scale * self.random.randint(20, 280) + max(0, len(file) - self.max_file_bytes)
            removed_length = min(len(file) - offset, removed_length)
            self.files[index], blob_entry = self.edit_object("blob", file, [(offset, removed_length, inserted)])
            tree_edit = (index % self.files_per_directory * 39 + 19, 20, compute_id("blob", self.files[index]))
            self.trees[directory], tree_entry = self.edit_object("tree", self.trees[directory], [tree_edit])
            root_edits.append((directory * 38 + 18, 20, compute_id("tree", self.trees[directory])))
            entries += [blob_entry, tree_entry]
        self.root, root_entry = self.edit_object("tree", self.root, root_edits)
        return [*entries, root_entry]
