#!/usr/bin/env python3
# A resource is deleted or restored after a move, and is recovered twice from the same old copy. --control omits the first recovery.
import base64, concurrent.futures, contextlib, hashlib, http.client, json, os, random, shutil, signal, socket, struct
import subprocess, sys, tempfile, threading, time, traceback, urllib.parse, zlib
from pathlib import Path

MOVER = os.environ.get("MOVER_BIN", "")
IS_CONTROL = "--control" in sys.argv
ZERO_ID = "0" * 40
START_TIME = time.monotonic()
ENVIRONMENT = {
    **{key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")},
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_TERMINAL_PROMPT": "0",
    **{f"GIT_{role}_NAME": "Test" for role in ("AUTHOR", "COMMITTER")},
    **{f"GIT_{role}_EMAIL": "test@example.com" for role in ("AUTHOR", "COMMITTER")},
}


class HarnessError(Exception):
    pass


def log_message(*values):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_command(*arguments, check=True, timeout=240, stdin=None):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, errors="replace",
                            env=ENVIRONMENT, timeout=timeout, input=stdin)
    if check and result.returncode != 0:
        raise HarnessError(f"{arguments[1:5]} exited with {result.returncode}: {(result.stdout + result.stderr)[-600:]}")
    return result


def wait_until(predicate, description, timeout=90):
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        if time.monotonic() > deadline:
            raise HarnessError(f"timeout after {timeout} s: {description}")
        time.sleep(0.3)
    return value


class Cluster:
    """A local cluster in a temporary directory."""

    def __init__(self, root):
        self.root, self.path = root, root / "cluster"

    def start_cluster(self, launcher, *options):
        self.call("cluster", "up", *options, launcher=launcher)
        self.gateway_urls = json.loads((self.path / "cluster.json").read_text())["gatewayUrls"]
        self.token = (self.path / "admin.token").read_text().strip()

    def try_call(self, *arguments, launcher=None, timeout=240):
        return run_command(launcher or MOVER, *arguments, "--cluster", self.path, "--json", check=False, timeout=timeout)

    def call(self, *arguments, launcher=None, timeout=240):
        result = self.try_call(*arguments, launcher=launcher, timeout=timeout)
        if result.returncode != 0:
            raise HarnessError(f"mover {arguments} exited with {result.returncode}: {(result.stdout + result.stderr)[-600:]}")
        return json.loads(result.stdout or "null")

    def send_request(self, path, body=None, gateway_index=0, token=None, timeout=60):
        """Return the HTTP status and the JSON body of an API request; the status is 0 without a response."""
        address = urllib.parse.urlsplit(self.gateway_urls[gateway_index]).netloc
        try:
            with contextlib.closing(http.client.HTTPConnection(address, timeout=timeout)) as connection:
                connection.request("GET" if body is None else "POST", "/api/v1" + path,
                                   None if body is None else json.dumps(body),
                                   {"Authorization": "Bearer " + (token or self.token)})
                response = connection.getresponse()
                return response.status, json.loads(response.read() or "null")
        except (OSError, http.client.HTTPException, ValueError) as error:
            return 0, repr(error)

    def call_api(self, path, body=None, **options):
        status, result = self.send_request(path, body, **options)
        if status // 100 != 2:
            raise HarnessError(f"{path} {body} returned {status}: {result}")
        return result

    def list_node_ids(self, prefix=""):
        return sorted(path.name for path in (self.path / "nodes").iterdir() if path.name.startswith(prefix))

    def find_process_id(self, node_id):
        """Return the pid that the cluster recorded for node_id, if that process still runs the node."""
        try:
            process_id = json.loads((self.path / "nodes" / node_id / "process.json").read_text())["pid"]
            return process_id if str(self.path / "nodes" / node_id) in Path(f"/proc/{process_id}/cmdline").read_text() else None
        except (OSError, ValueError):
            return None

    def signal_nodes(self, node_ids, signal_number=signal.SIGKILL):
        for process_id in filter(None, map(self.find_process_id, node_ids)):
            os.kill(process_id, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            wait_until(lambda: not any(map(self.find_process_id, node_ids)), f"{node_ids} exit")

    def erase_nodes(self, node_ids):
        self.signal_nodes(node_ids)
        for node_id in node_ids:
            shutil.rmtree(self.path / "nodes" / node_id / "data", ignore_errors=True)

    def start_nodes(self, node_ids, launcher=None):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda node_id: self.call("cluster", "start-node", node_id, launcher=launcher), node_ids))

    def wait_until_ready(self, node_ids, timeout=90):
        def are_ready():
            nodes = self.call("cluster", "status")["nodes"]
            return all(node["state"] == "READY" for node in nodes if node["id"] in node_ids)
        wait_until(are_ready, f"{node_ids} are READY", timeout)

    def get_clone_url(self, name, gateway_index=0, token=None):
        return f"{self.gateway_urls[gateway_index].replace('://', f'://git:{token or self.token}@')}/{name}.git"

    def push_commit(self, name, content, gateway_index=0, work_name=None, check=True):
        """Commit content in the work tree work_name, push it to name, and return the commit id or the failure."""
        work_tree = self.root / "work" / (work_name or name)
        if not work_tree.exists():
            run_command("git", "init", "-q", "-b", "main", work_tree)
        (work_tree / "file").write_bytes(content)
        run_command("git", "-C", work_tree, "add", "file")
        run_command("git", "-C", work_tree, "commit", "-q", "--allow-empty", "-m", "update")
        result = run_command("git", "-C", work_tree, "push", self.get_clone_url(name, gateway_index), "main", check=check)
        if result.returncode != 0:
            return "failure: " + " ".join(result.stderr.split())[-250:]
        return run_command("git", "-C", work_tree, "rev-parse", "HEAD").stdout.strip()

    def read_main(self, name, gateway_index=0, token=None):
        """Return the id of refs/heads/main, an empty string if it is unborn, or the failure."""
        result = run_command("git", "ls-remote", self.get_clone_url(name, gateway_index, token), "refs/heads/main", check=False)
        return result.stdout[:40] if result.returncode == 0 else "failure: " + " ".join(result.stderr.split())[:250]

    def stop_cluster(self):
        if (self.path / "nodes").exists():
            self.signal_nodes(self.list_node_ids())


def run_scenario(scenario):
    """Run scenario(cluster) in a new network namespace. It returns a description of the bug, or None."""
    if not MOVER:
        print("HARNESS FAILURE: MOVER_BIN is not set")
        sys.exit(2)
    if not os.environ.get("REPRO_IS_ISOLATED"):
        os.environ["REPRO_IS_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="mover-repro-")))
    try:
        run_command("ip", "link", "set", "lo", "up")
        bug = scenario(cluster)
        verdict, exit_code = (f"BUG: {bug}", 1) if bug else ("OK: the bug is absent", 0)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_code = f"HARNESS FAILURE: {error}", 2
    finally:
        cluster.stop_cluster()
        if os.environ.get("REPRO_LOG_DIRECTORY"):
            Path(os.environ["REPRO_LOG_DIRECTORY"]).mkdir(parents=True, exist_ok=True)
            for log_file in cluster.path.glob("nodes/*/node.log"):
                shutil.copy(log_file, Path(os.environ["REPRO_LOG_DIRECTORY"]) / f"{log_file.parent.name}.log")
        shutil.rmtree(cluster.root, ignore_errors=True)
    print(verdict, flush=True)
    os._exit(exit_code)


def declare_loss(cluster, namespace):
    report = cluster.call_api(f"/namespaces/{namespace}/declare-lost", {"acceptDataLoss": True})
    log_message("declare-lost", namespace, [(item["name"], item["outcome"]) for item in report["resources"]])
    return report


def check_second_recovery(cluster):
    cluster.start_cluster(MOVER, "--namespaces", 3, "--gateways", 1, "--set", "gateway.holdTimeout=4s", "--set", "storage.reservedSpace=64MiB")
    names = ("deleted", "restored", "renamed", "deleted-before")
    for name in names:
        cluster.call_api("/repositories", {"name": name, "namespace": "ns-1"})
        cluster.push_commit(name, b"content")
    cluster.call("repo", "delete", "restored")
    cluster.call("repo", "delete", "deleted-before")
    for name in names:
        cluster.call("move", "start", name, "--to", "ns-3" if IS_CONTROL else "ns-2", "--wait")
    cluster.call("repo", "delete", "deleted")
    cluster.call("repo", "restore", "restored")
    cluster.call("repo", "rename", "renamed", "new-name")
    expected = {"deleted": False, "restored": True, "renamed": False, "new-name": True, "deleted-before": False}
    read_states = lambda: {name: len(cluster.read_main(name)) == 40 for name in expected}
    if read_states() != expected:
        raise HarnessError(f"before the loss: {read_states()}")
    if not IS_CONTROL:
        cluster.call("namespace", "close", "ns-1")
        cluster.erase_nodes(cluster.list_node_ids("ns-2"))
        declare_loss(cluster, "ns-2")
        time.sleep(3)
        log_message("served after the first recovery:", read_states())
        cluster.call("namespace", "open", "ns-1")
    cluster.erase_nodes(cluster.list_node_ids("ns-3"))
    log_message(declare_loss(cluster, "ns-3")["resources"])
    time.sleep(3)
    actual = read_states()
    return None if actual == expected else f"served: {actual}; expected: {expected}"


run_scenario(check_second_recovery)
