#!/usr/bin/env python3
# Two members are lost while the third copies a volume from them; `node rebuild-group` follows. --control loses them before the third restarts.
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
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="mover-repro-", dir=os.environ.get("REPRO_DATA_DIRECTORY", "/dev/shm"))))
    ENVIRONMENT["XDG_STATE_HOME"] = str(cluster.root / "state")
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


def check_interrupted_catch_up(cluster):
    settings = ("sweep.deletedRetention=0s", "storage.reservedSpace=64MiB", "gateway.holdTimeout=4s", "gateway.volumeHoldTimeout=4s",
                "log.checkpointInterval=1s", "log.retentionTime=1s")
    cluster.start_cluster(MOVER, "--namespaces", 1, "--gateways", 1, *[part for setting in settings for part in ("--set", setting)])
    survivor_id, *lost_ids = cluster.list_node_ids("ns-1")
    coordinator_ids = cluster.list_node_ids("coordinator")
    cluster.call_api("/volumes", {"name": "disk", "sizeBytes": 512 << 20})
    uri = cluster.call_api("/volumes/attach", {"name": "disk"})["nbdUri"]
    run_qemu = lambda *commands, check=True: run_command("qemu-io", "-f", "raw", *[part for command in commands for part in ("-c", command)], uri, check=check)
    run_qemu("write -P 1 0 1M")  # No later write changes this range.
    cluster.call("volume", "show", "disk")
    time.sleep(2)
    cluster.signal_nodes([survivor_id], signal.SIGTERM)
    run_qemu(*[f"write -P 2 {16 * index}M 16M" for index in range(1, 32)])
    for _ in range(3):
        time.sleep(2)
        run_qemu("write -P 3 16M 4k")
    image = next((cluster.path / "nodes" / survivor_id / "data" / "copies").glob("*/data"))
    if not IS_CONTROL:
        starter = threading.Thread(target=cluster.start_nodes, args=([survivor_id],))
        starter.start()
        process_ids, deadline = list(map(cluster.find_process_id, lost_ids)), time.monotonic() + 30
        while image.stat().st_blocks * 512 < 8 << 20:
            if time.monotonic() > deadline:
                raise HarnessError("the survivor has not copied 8 MiB after 30 s")
            time.sleep(0.001)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        starter.join()
    cluster.erase_nodes(lost_ids)

    # docs/runbook.md, "Two members are permanently lost".
    cluster.signal_nodes([survivor_id, *coordinator_ids], signal.SIGTERM)
    log_message(cluster.call("node", "rebuild-group", survivor_id, "--accept-data-loss"))
    cluster.start_nodes([survivor_id])
    cluster.start_nodes(lost_ids + coordinator_ids)
    list_unready_ids = lambda: [node["id"] for node in cluster.call("node", "list") if node["id"].startswith("ns-1") and not node["ready"]]
    with contextlib.suppress(HarnessError):
        wait_until(lambda: not list_unready_ids(), "the erased members are ready", 20)
    unready_ids, read = list_unready_ids(), run_qemu("read -P 1 0 1M", check=False)
    log_message("not ready:", unready_ids, "read:", (read.stdout + read.stderr).splitlines()[0])
    if not unready_ids:
        return None if read.returncode == 0 else "the volume is unreadable"
    log_message("audit:", cluster.call("audit"))
    log_message("namespaces:", cluster.call("namespace", "list"))
    # docs/runbook.md, "Its log is pinned": "To give the resource up, delete it and let the sweep purge it".
    close = cluster.try_call("volume", "close", "disk")
    log_message("volume close:", close.returncode, close.stderr.strip())
    for _ in range(2):
        log_message("sweep:", cluster.call("sweep", "run"))
        time.sleep(4)
    return f"the read exits with {read.returncode}, and {unready_ids} do not rejoin; after `volume close` (exit status {close.returncode}) and a sweep: {list_unready_ids()}"


run_scenario(check_interrupted_catch_up)
