#!/usr/bin/env python3
# All three members have 6 MiB free. A client sends one trim of 4 KiB, and then reads another range. --control omits the trim.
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


def connect_nbd(address, export_name):
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), 20)
    reader = connection.makefile("rb")
    reader.read(18)
    option = struct.pack(">I", len(export_name)) + export_name.encode() + b"\0\0"
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(option)) + option)
    reply_type = 0
    while reply_type != 1:
        _, _, reply_type, length = struct.unpack(">QIII", reader.read(20))
        require(not reply_type >> 31, f"the NBD handshake failed: reply type {reply_type}")
        reader.read(length)
    return connection, reader


def check_bug(cluster):
    ENVIRONMENT["MOVER_NODE_JAVA_OPTIONS"] = "-Xms128m -Xmx768m"
    cluster.start("--namespaces", 1, settings=["storage.reservedSpace=64MiB"])
    node_ids = [node["id"] for node in cluster.list_members()]
    cluster.call("cluster", "down")
    for node_id in node_ids:
        cluster.mount_tmpfs(node_id, "size=384m")
    cluster.start("--namespaces", 1)
    cluster.call("volume", "create", "workspace", "--size", "64GiB")
    for name in ("obsolete", "probe", "live"):
        call_api(cluster, "/repositories", {"name": name})
    work_tree = cluster.create_work_tree("live")
    cluster.commit_file(work_tree, 1000)
    cluster.push_branch(work_tree, "live")
    attachment = call_api(cluster, "/volumes/attach", {"name": "workspace"})[1]
    address = json.loads((cluster.directory / "nodes/gateway-1/node.json").read_text())["nbdAddress"]
    connection, reader = connect_nbd(address, attachment["exportName"])
    content = os.urandom(MIB)
    connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, MIB) + content)
    require(reader.read(16)[4:8] == bytes(4), "the first write failed")
    call_api(cluster, "/repositories/show?name=live")
    time.sleep(2)
    filler_paths = []
    for node in cluster.list_members():
        directory = cluster.get_data_directory(node["id"])
        filler_paths.append(directory / "other-program")
        run_command("fallocate", "-l", shutil.disk_usage(directory).free - int(os.environ.get("FREE_MIB", 6)) * MIB, filler_paths[-1])
    time.sleep(4)
    status, body = call_api(cluster, "/repositories/delete", {"name": "probe"})
    require(status == 200, f"a command without content failed before the trims: {body}")
    connection.settimeout(20)

    def read_untrimmed_range():
        """Returns whether the read returns the written data before the timeout. It skips the reply to a trim."""
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, MIB // 2, 4096))
        try:
            while (reply := struct.unpack(">IIQ", reader.read(16)))[2] != 1:
                log_message(f"the trim is answered with code {reply[1]}")
            return reply[1] == 0 and reader.read(4096) == content[MIB // 2:][:4096]
        except TimeoutError:
            log_message("the read has no reply after 20 s")
            return False

    require(read_untrimmed_range(), "a read failed before the trim")
    if not IS_CONTROL:
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 4, 2, 0, 4096))
    time.sleep(2)
    is_read_correct = read_untrimmed_range()
    log_message(f"the volume read is correct: {is_read_correct}")
    status, body = call_api(cluster, "/repositories/delete", {"name": "obsolete"}, timeout=15)
    log_message(f"repo delete: {status} {body if status != 200 else ''}")
    listing = run_command("git", "ls-remote", cluster.get_url("live"), check=False, timeout=10)
    log_message(f"free bytes: {[shutil.disk_usage(path.parent).free for path in filler_paths]}")
    for path in filler_paths:
        path.unlink()
    time.sleep(3)
    cluster.commit_file(work_tree, 1000)
    log_message(f"with space, a push exits with {cluster.push_branch(work_tree, 'live', check=False).returncode}")
    return status != 200 or listing.returncode != 0 or not is_read_correct, f"repo delete returns {status}, git ls-remote exits with {listing.returncode}, volume read {is_read_correct}"


run_scenario(check_bug)
