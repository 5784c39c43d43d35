#!/usr/bin/env python3
# A connectivity check holds its pool's share, and then waits for more work memory than the budget has left beside that share.
# The tree has 72 MB on a heap of 512 MiB. --control uses shorter file names, which give a tree of 40 MB.
import hashlib
import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
import zlib
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
MOVER = os.environ.get("MOVER_BIN", "")
MIB = 1 << 20
ENVIRONMENT = {
    **os.environ,
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_TERMINAL_PROMPT": "0",
    "NO_PROXY": "127.0.0.1,localhost",
    "no_proxy": "127.0.0.1,localhost",
    **{f"GIT_{role}_NAME": "Test" for role in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{role}_EMAIL": "test@example.com" for role in ("AUTHOR", "COMMITTER")},
}
START_TIME = time.monotonic()


class HarnessError(Exception):
    pass


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {message}", flush=True)


def run_command(*arguments, check=True, timeout=180):
    command = [str(argument) for argument in arguments]
    try:
        result = subprocess.run(command, capture_output=True, text=True, errors="replace", env=ENVIRONMENT,
                                timeout=timeout, stdin=subprocess.DEVNULL)
    except subprocess.TimeoutExpired:
        result = subprocess.CompletedProcess(command, 124, "", f"timeout after {timeout} s")
    if check and result.returncode != 0:
        raise HarnessError(f"{' '.join(command[:4])}: exit {result.returncode}: {summarize_output(result)}")
    return result


def summarize_output(result):
    return " ".join((result.stdout + result.stderr).split())[-330:]


def wait_until(predicate, timeout, interval=0.5):
    """Returns whether predicate became true within timeout seconds."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def require(condition, message):
    if not condition:
        raise HarnessError(message)


class Cluster:
    def __init__(self, root):
        self.root = root
        self.directory = root / "cluster"
        self.mount_points = []

    def try_call(self, *arguments, timeout=180):
        return run_command(MOVER, *arguments, "--cluster", self.directory, "--json", check=False, timeout=timeout)

    def call(self, *arguments, timeout=180):
        result = self.try_call(*arguments, timeout=timeout)
        require(result.returncode == 0, f"mover {' '.join(map(str, arguments))}: {summarize_output(result)}")
        return json.loads(result.stdout or "null")

    def start(self, *options, settings=()):
        setting_options = [part for setting in settings for part in ("--set", setting)]
        status = self.call("cluster", "up", "--gateways", 1, *options, *setting_options)
        self.gateway_url = status["gatewayUrls"][0]
        self.token = (self.directory / "admin.token").read_text().strip()

    def list_members(self, namespace="ns-1"):
        return [node for node in self.call("cluster", "status")["nodes"] if node["namespace"] == namespace]

    def get_node(self, node_id):
        return next(node for node in self.call("cluster", "status")["nodes"] if node["id"] == node_id)

    def get_data_directory(self, node_id):
        return self.directory / "nodes" / node_id / "data"

    def read_log(self, node_id):
        return (self.directory / "nodes" / node_id / "node.log").read_text(errors="replace")

    def get_url(self, name):
        return f"{self.gateway_url.replace('://', f'://git:{self.token}@')}/{name}.git"

    def mount_tmpfs(self, node_id, options):
        """Moves the data directory of the stopped node node_id to a tmpfs."""
        data_directory = self.get_data_directory(node_id)
        saved_directory = data_directory.with_name("data.saved")
        data_directory.rename(saved_directory)
        data_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"{options},mode=700", "tmpfs", data_directory)
        self.mount_points.append(data_directory)
        run_command("cp", "-a", f"{saved_directory}/.", data_directory)
        shutil.rmtree(saved_directory)

    def create_work_tree(self, name):
        path = self.root / name
        run_command("git", "init", "-q", "--template=", "-b", "main", path)
        run_command("git", "-C", path, "config", "core.compression", "0")
        return path

    def commit_file(self, work_tree, size_bytes):
        """Commits size_bytes of random data and returns the commit id."""
        (work_tree / "file").write_bytes(os.urandom(size_bytes))
        run_command("git", "-C", work_tree, "add", "file")
        run_command("git", "-C", work_tree, "commit", "-q", "-m", "change")
        return run_command("git", "-C", work_tree, "rev-parse", "HEAD").stdout.strip()

    def push_branch(self, work_tree, name, check=True):
        return run_command("git", "-C", work_tree, "push", "-q", self.get_url(name), "main", check=check, timeout=120)

    def stop(self):
        self.try_call("cluster", "down")
        for mount_point in reversed(self.mount_points):
            run_command("umount", "-l", mount_point, check=False)


def run_scenario(check_bug):
    """check_bug(cluster) returns (is_bug_present, verdict)."""
    if not MOVER:
        print("HARNESS FAILURE: MOVER_BIN is not set")
        sys.exit(2)
    if os.environ.get("REPRO_IN_NAMESPACE") != "1":
        os.environ["REPRO_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="mover-repro-", dir=os.environ.get("REPRO_DIRECTORY", "/dev/shm"))))
    try:
        run_command("ip", "link", "set", "lo", "up")
        is_bug_present, verdict = check_bug(cluster)
        message, exit_code = ("BUG: " if is_bug_present else "OK: ") + verdict, int(is_bug_present)
    except Exception as error:
        message, exit_code = f"HARNESS FAILURE: {error!r}", 2
    finally:
        cluster.stop()
        if os.environ.get("REPRO_LOG_DIRECTORY"):
            for path in cluster.directory.glob("nodes/*/node.log"):
                os.makedirs(os.environ["REPRO_LOG_DIRECTORY"], exist_ok=True)
                shutil.copy(path, Path(os.environ["REPRO_LOG_DIRECTORY"]) / f"{path.parent.name}.log")
        shutil.rmtree(cluster.root, ignore_errors=True)
    print(message)
    sys.exit(exit_code)


def call_api(cluster, path, body=None, timeout=30):
    """Returns (status, parsed body). Status 0 is a timeout or a connection failure."""
    request = urllib.request.Request(f"{cluster.gateway_url}/api/v1{path}", None if body is None else json.dumps(body).encode(),
                                     {"Authorization": f"Bearer {cluster.token}"})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout) as response:
            return response.status, json.loads(response.read())
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()[:300]
    except OSError as error:
        return 0, repr(error)


HEAP_MIB = int(os.environ.get("HEAP_MIB", 512))
BLOB_COUNT = int(os.environ.get("BLOB_COUNT", 290000))


def push_large_repository(cluster, name, wide_entry_count):
    entries = []

    def add_object(type_code, type_name, content):
        size, header = len(content) >> 4, [type_code << 4 | len(content) & 15]
        while size:
            header[-1] |= 128
            header.append(size & 127)
            size >>= 7
        stream = (zlib.compress(content, 1) if len(content) > 100 else
                  b"\x78\x01\x01" + struct.pack("<HH", len(content), len(content) ^ 0xFFFF) + content + struct.pack(">I", zlib.adler32(content)))
        entries.append(bytes(header) + stream)
        return hashlib.sha1(b"%s %d\0" % (type_name, len(content)) + content).digest()

    root, start = b"", 0
    while start < BLOB_COUNT:
        count = wide_entry_count if start == 0 else 2000
        tree = b"".join(b"100644 f%08d%s\0" % (index, b"x" * (100 if IS_CONTROL else 210)) + add_object(3, b"blob", b"%d" % index) for index in range(start, start + count))
        root += b"40000 d%08d\0" % start + add_object(2, b"tree", tree)
        start += count
    commit = add_object(1, b"commit", b"tree %s\nauthor T <t@example.com> 1 +0000\ncommitter T <t@example.com> 1 +0000\n\nm\n" % add_object(2, b"tree", root).hex().encode())
    pack = b"PACK" + struct.pack(">II", 2, len(entries)) + b"".join(entries)
    line = b"%s %s refs/heads/main\0 report-status" % (b"0" * 40, commit.hex().encode())
    request = urllib.request.Request(f"{cluster.gateway_url}/{name}.git/git-receive-pack", b"%04x" % (len(line) + 4) + line + b"0000" + pack + hashlib.sha1(pack).digest(),
                                     {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/x-git-receive-pack-request"})
    report = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120).read()
    require(b"ok refs/heads/main" in report, f"the push failed: {report[:300]}")


def check_bug(cluster):
    ENVIRONMENT["MOVER_NODE_JAVA_OPTIONS"] = f"-Xms128m -Xmx{HEAP_MIB}m"
    cluster.start("--namespaces", 2, settings=["storage.reservedSpace=64MiB", "sweep.oldCopyRetention=0s"])
    cluster.call("repo", "create", "monorepo", "--namespace", "ns-1")
    cluster.call("repo", "create", "neighbour", "--namespace", "ns-2")
    work_tree = cluster.create_work_tree("neighbour")
    content = os.urandom(4 * MIB)

    def push_neighbour(suffix):
        (work_tree / "file").write_bytes(content + suffix)
        run_command("git", "-C", work_tree, "add", "file")
        run_command("git", "-C", work_tree, "commit", "-q", "-m", "change")
        return run_command("git", "-C", work_tree, "push", "-q", cluster.get_url("neighbour"), "main", check=False, timeout=40)

    require(push_neighbour(b"1").returncode == 0 and push_neighbour(b"2").returncode == 0, "the neighbour's first pushes failed")
    push_large_repository(cluster, "monorepo", BLOB_COUNT)
    log_message(f"pushed {BLOB_COUNT} blobs")
    status, move = call_api(cluster, "/moves", {"name": "monorepo", "to": "ns-2"})
    require(status == 200, f"move: {move}")
    get_state = lambda: call_api(cluster, f"/moves/{move['id']}")[1]["state"]
    require(wait_until(lambda: get_state() in ("SWITCHED", "COMPLETED"), 90), f"the move is {get_state()}")
    log_message("moved; starting a sweep")
    is_completed = wait_until(lambda: call_api(cluster, "/sweeps", {}, timeout=5) and get_state() == "COMPLETED", 25, 2)
    result = push_neighbour(b"3")
    if not is_completed and os.environ.get("REPRO_LOG_DIRECTORY"):
        for node in cluster.list_members("ns-2"):
            os.makedirs(os.environ["REPRO_LOG_DIRECTORY"], exist_ok=True)
            java_home = Path(os.readlink(f"/proc/{node['pid']}/exe")).parent
            run_command(java_home / "jcmd", node["pid"], "Thread.dump_to_file", "-overwrite", f"{os.environ['REPRO_LOG_DIRECTORY']}/{node['id']}.threads", check=False)
    return result.returncode != 0 or get_state() != "COMPLETED", (
        f"the move is {get_state()}; a push of a changed 4 MiB file to another repository exits with {result.returncode} {summarize_output(result)}")


run_scenario(check_bug)
