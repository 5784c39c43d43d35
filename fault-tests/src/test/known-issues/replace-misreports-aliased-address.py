#!/usr/bin/env python3
# node replace with another spelling of the new node's address replaces the member, but reports that the new node was removed.
import contextlib
import socket
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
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
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="mover-repro-", dir=os.environ.get("REPRO_DATA_DIRECTORY"))))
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


def update_config(cluster, node_id, update):
    path = cluster.directory / "nodes" / node_id / "node.json"
    config = json.loads(path.read_text())
    update(config)
    path.write_text(json.dumps(config))
    return config


def get_address(cluster, node_id):
    config = json.loads((cluster.directory / "nodes" / node_id / "node.json").read_text())
    return config.get("advertisedAddress") or config["listenAddress"]


def start_process(cluster, node_id):
    """Starts node_id without waiting for readiness. The caller stops the process."""
    directory = cluster.directory / "nodes" / node_id
    with open(directory / "node.log", "ab") as log:
        return subprocess.Popen([MOVER, "node", "run", "--config", directory / "node.json"], stdout=log, stderr=log,
                                stdin=subprocess.DEVNULL, env={**ENVIRONMENT, "MOVER_JAVA_OPTIONS": "-Xmx768m"})


def check_bug(cluster):
    old_id, new_id, port = "ns-1-storage-3", "ns-1-storage-9", 11000
    cluster.start("--namespaces", 1, settings=["storage.reservedSpace=64MiB"])
    cluster.call("repo", "create", "project")
    (cluster.directory / "nodes" / new_id).mkdir()
    shutil.copy(cluster.directory / "nodes" / old_id / "node.json", cluster.directory / "nodes" / new_id)

    def configure_node(config):
        for key in ("advertisedAddress", "metricsAddress", "httpAddress"):
            config.pop(key, None)
        config.update(id=new_id, listenAddress=f"127.0.0.1:{port}", dataDirectory=str(cluster.get_data_directory(new_id)))

    update_config(cluster, new_id, configure_node)
    process = start_process(cluster, new_id)
    try:
        require(wait_until(lambda: "Started storage node" in cluster.read_log(new_id), 30), cluster.read_log(new_id)[-300:])
        host = "127.0.0.1" if IS_CONTROL else "localhost"
        result = cluster.try_call("node", "replace", old_id, "--new-id", new_id, "--new-address", f"{host}:{port}", timeout=30)
        member_ids = [member["id"] for member in cluster.call("namespace", "list")[0]["members"]]
    finally:
        process.kill()
    is_replaced = new_id in member_ids and old_id not in member_ids
    return is_replaced != (result.returncode == 0), f"exit {result.returncode}: {summarize_output(result)}; members: {member_ids}"


run_scenario(check_bug)
