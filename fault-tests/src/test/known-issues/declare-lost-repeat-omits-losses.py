#!/usr/bin/env python3
# The gateway dies while `namespace declare-lost` waits for one recovery. The repeat exits with 0 and lostCount 0, and no
# report names the repositories that the first call deleted or rolled back. --control leaves the gateway running. Exit
# status: 1 with the bug, 0 without it, 2 if the set-up fails.
import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from pathlib import Path

MOVER = os.environ.get("MOVER_BIN", "mover")
IS_CONTROL = "--control" in sys.argv
ENVIRONMENT = {
    **{key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")},
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_TERMINAL_PROMPT": "0",
    "MOVER_NODE_JAVA_OPTIONS": "-Xms64m -Xmx1g -XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4",
    **{f"GIT_{role}_NAME": "Test" for role in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{role}_EMAIL": "test@example.com" for role in ("AUTHOR", "COMMITTER")},
}


def run_command(*arguments, check=True, timeout=170):
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", env=ENVIRONMENT, timeout=timeout)
    if check and result.returncode != 0:
        raise RuntimeError(f"{command[:3]} exited with {result.returncode}: {result.stderr[-400:]}")
    return result


def run_git(directory, *arguments):
    return run_command("git", "-C", directory, *arguments).stdout.strip()


def wait_until(predicate, timeout_seconds):
    """Return the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(0.3)
    return None


class Cluster:
    def __init__(self, root):
        self.root = root

    def run_cli(self, *arguments, check=True, timeout=170):
        return run_command(MOVER, *arguments, "--cluster", self.root / "cluster", check=check, timeout=timeout)

    def call_cli(self, *arguments):
        return json.loads(self.run_cli(*arguments, "--json").stdout or "null")

    def start_nodes(self, settings, namespace_count=2):
        options = [part for setting in settings for part in ("--set", setting)]
        self.run_cli("cluster", "up", "--namespaces", namespace_count, "--gateways", 1, *options)
        self.gateway_url = self.call_cli("cluster", "status")["gatewayUrls"][0]
        self.token = (self.root / "cluster" / "admin.token").read_text().strip()

    def send_request(self, method, path, **fields):
        """Return the HTTP status and the JSON body of an API request."""
        query = "?" + urllib.parse.urlencode(fields) if method == "GET" and fields else ""
        body = json.dumps(fields) if method == "POST" else None
        with contextlib.closing(http.client.HTTPConnection(self.gateway_url[len("http://"):], timeout=120)) as connection:
            connection.request(method, "/api/v1" + path + query, body, {"Authorization": "Bearer " + self.token})
            response = connection.getresponse()
            return response.status, json.loads(response.read() or "null")

    def call_api(self, method, path, **fields):
        status, body = self.send_request(method, path, **fields)
        if status // 100 != 2:
            raise RuntimeError(f"{method} {path} returned {status}: {body}")
        return body

    def list_members(self, namespace):
        return [node for node in self.call_cli("cluster", "status")["nodes"] if node["namespace"] == namespace]

    def get_clone_url(self, name):
        return self.gateway_url.replace("://", f"://git:{self.token}@") + f"/{name}.git"

    def get_replica_paths(self, name, namespace, collection="repositories"):
        """Return the replica directories of the copy in namespace, by node id."""
        copies = self.call_api("GET", f"/{collection}/show", name=name)["copies"]
        return {
            replica["node"]: Path(replica["path"])
            for copy in copies if copy["namespace"] == namespace
            for replica in copy["replicas"]
        }

    def move_resource(self, name, destination, hold=False):
        move = self.call_api("POST", "/moves", name=name, to=destination, hold=hold)
        move = self.call_api("GET", f"/moves/{move['id']}", waitMillis=60000)
        if move["state"] not in (("HELD",) if hold else ("SWITCHED", "COMPLETED")):
            raise RuntimeError(f"the move of {name} is {move['state']}: {move['detail']}")
        return move

    def sweep_until_final(self, moves, timeout_seconds=60):
        """Sweep until each move is COMPLETED or DIVERGED, or timeout_seconds pass; return the states by name."""
        states = {}

        def are_final():
            self.send_request("POST", "/sweeps")
            states.update({name: self.call_api("GET", f"/moves/{move['id']}")["state"] for name, move in moves.items()})
            return set(states.values()) <= {"COMPLETED", "DIVERGED"}

        wait_until(are_final, timeout_seconds)
        return states


def run_main(check_cluster):
    """check_cluster returns (has_bug, verdict)."""
    if not os.environ.get("REPRO_IN_NETWORK_NAMESPACE"):
        os.environ["REPRO_IN_NETWORK_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="repro-", dir=os.environ.get("REPRO_DIRECTORY", "/dev/shm"))))
    try:
        run_command("ip", "link", "set", "lo", "up")
        has_bug, verdict = check_cluster(cluster)
        exit_status, verdict = int(has_bug), ("BUG: " if has_bug else "OK: ") + verdict
    except Exception as error:
        traceback.print_exc()
        exit_status, verdict = 2, f"HARNESS FAILURE: {error}"
    finally:
        run_command("nft", "flush", "ruleset", check=False)
        cluster.run_cli("cluster", "down", check=False)
        shutil.rmtree(cluster.root, ignore_errors=True)
    print(verdict)
    sys.exit(exit_status)


def push_commit(cluster, name):
    work_tree = cluster.root / "work"
    run_command("git", "init", "-q", work_tree)
    run_git(work_tree, "commit", "-q", "--allow-empty", "-m", os.urandom(4).hex())
    run_git(work_tree, "push", "-q", cluster.get_clone_url(name), "HEAD:refs/heads/main")
    return run_git(work_tree, "rev-parse", "HEAD")


def is_settled(cluster, name):
    status, body = cluster.send_request("GET", "/repositories/show", name=name, replicas="false")
    return status == 404 or (status == 200 and all(copy["namespace"] != "ns-1" for copy in body["copies"]))


def parse_outcomes(output):
    return {loss["name"]: loss["outcome"] for loss in json.loads(output or "{}").get("resources", [])}


def check_cluster(cluster):
    cluster.start_nodes(["leaders.stabilityPeriod=0s", "storage.reservedSpace=64MiB"], 3)
    acknowledged_commits = {}
    for name, namespace in (("deleted", "ns-1"), ("rolled-back", "ns-2"), ("slow", "ns-3")):
        cluster.call_api("POST", "/repositories", name=name, namespace=namespace)
        push_commit(cluster, name)
        if namespace != "ns-1":
            cluster.move_resource(name, "ns-1")
        acknowledged_commits[name] = push_commit(cluster, name)
    cluster.run_cli("namespace", "close", "ns-3")
    nodes = cluster.call_cli("cluster", "status")["nodes"]
    gateway = next(node for node in nodes if node["id"].startswith("gateway"))
    for node in nodes:
        if node["namespace"] == "ns-1":
            os.kill(node["pid"], signal.SIGKILL)
    time.sleep(8)
    # The pause stands for a recovery that takes time, such as the copy of a large volume.
    paused_pids = [node["pid"] for node in nodes if node["namespace"] == "ns-3"]
    arguments = ["namespace", "declare-lost", "ns-1", "--accept-data-loss", "--json"]
    try:
        for pid in paused_pids:
            os.kill(pid, signal.SIGSTOP)
        first = subprocess.Popen(
            [MOVER, *arguments, "--cluster", cluster.root / "cluster"],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=ENVIRONMENT)
        if not wait_until(lambda: is_settled(cluster, "deleted") and is_settled(cluster, "rolled-back"), 30):
            raise RuntimeError("the first declare-lost did not settle two repositories within 30 s")
        if first.poll() is not None:
            raise RuntimeError("the first declare-lost ended before the fault")
        if not IS_CONTROL:
            os.kill(gateway["pid"], signal.SIGKILL)
    finally:
        for pid in paused_pids:
            os.kill(pid, signal.SIGCONT)
    first_output, first_error = first.communicate(timeout=100)
    outcomes = parse_outcomes(first_output)
    print("first command:", first.returncode, outcomes, first_error.strip())
    if not IS_CONTROL:
        time.sleep(1)
        cluster.run_cli("cluster", "start-node", gateway["id"])
    if first.returncode != 0:
        second = cluster.run_cli(*arguments)
        print("repeat: exit status 0,", json.dumps(json.loads(second.stdout)))
        outcomes.update(parse_outcomes(second.stdout))
    refs = run_command("git", "ls-remote", cluster.get_clone_url("rolled-back")).stdout
    if acknowledged_commits["rolled-back"] in refs:
        raise RuntimeError("rolled-back still has its last push")
    for event in cluster.call_api("GET", "/events")["items"] if "--events" in sys.argv else []:
        print(event)
    unreported_names = sorted(acknowledged_commits.keys() - outcomes.keys())
    return bool(unreported_names), f"repositories that lost acknowledged pushes and are in no report: {unreported_names}"


run_main(check_cluster)
