#!/usr/bin/env python3
# A repeated import fails for, and after the purge recreates, the deleted repository of a linked work tree. --control deletes that of the main one.
import base64, collections, concurrent.futures, contextlib, hashlib, http.client, json, os, random, shutil, signal, socket, struct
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


class NbdClient:
    def __init__(self, cluster, name, gateway_index=0):
        export = cluster.call_api("/volumes/attach", {"name": name}, gateway_index=gateway_index)
        gateway_id = cluster.list_node_ids("gateway")[gateway_index]
        host, port = json.loads((cluster.path / "nodes" / gateway_id / "node.json").read_text())["nbdAddress"].split(":")
        self.socket = socket.create_connection((host, int(port)), timeout=150)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        self.reader.read(18)
        option = struct.pack(">I", len(export["exportName"])) + export["exportName"].encode() + b"\0\0"
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(option)) + option)
        reply_type = 0
        while reply_type != 1:
            _, _, reply_type, length = struct.unpack(">QIII", self.reader.read(20))
            message = self.reader.read(length)
            if reply_type >> 31:
                raise HarnessError(f"the NBD handshake failed: {message}")

    def send_command(self, command, offset, length, content=b""):
        """Return the errno of the reply."""
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, 1, offset, length))
        self.socket.sendall(content)
        return struct.unpack(">IIQ", self.reader.read(16))[1]

    def write_range(self, offset, content):
        return self.send_command(1, offset, len(content), content)

    def read_range(self, offset, length):
        return None if self.send_command(0, offset, length) else self.reader.read(length)


def encode_object(type_code, size, compressed):
    header, byte, size = bytearray(), type_code << 4 | size & 15, size >> 4
    while size:
        header.append(byte | 0x80)
        byte, size = size & 0x7F, size >> 7
    return bytes(header) + bytes([byte]) + compressed


def build_blob_pack(content, level=0):
    """Return the id of the blob content, and a pack of it."""
    digest = hashlib.sha1(b"blob %d\0" % len(content))
    digest.update(content)
    pack = b"PACK" + struct.pack(">II", 2, 1) + encode_object(3, len(content), zlib.compress(content, level))
    return digest.hexdigest(), pack + hashlib.sha1(pack).digest()


def push_pack(cluster, name, ref, object_id, pack, gateway_index=0):
    """Create ref. Return "ok" or the refusal."""
    command = f"{ZERO_ID} {object_id} {ref}\0 report-status".encode()
    try:
        with contextlib.closing(http.client.HTTPConnection(urllib.parse.urlsplit(cluster.gateway_urls[gateway_index]).netloc, timeout=200)) as connection:
            connection.request("POST", f"/{name}.git/git-receive-pack", b"%04x%b0000%b" % (len(command) + 4, command, pack),
                               {"Authorization": "Bearer " + cluster.token, "Content-Type": "application/x-git-receive-pack-request"})
            text = connection.getresponse().read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        return repr(error)
    return "ok" if f"ok {ref}" in text else " ".join(text.split(ref)[-1].split())[:200]


def check_deleted_work_tree(cluster):
    cluster.start_cluster(MOVER, "--namespaces", 1, "--gateways", 1, "--set", "storage.reservedSpace=64MiB", "--set", "sweep.deletedRetention=0s")
    source = cluster.root / "source"
    run_command("git", "init", "-q", "-b", "main", source / "web")
    run_command("git", "-C", source / "web", "commit", "--allow-empty", "-m", "first")
    run_command("git", "-C", source / "web", "worktree", "add", source / "web-linked")
    cluster.call("repo", "import", source, "--finalize")
    name = "web" if IS_CONTROL else "web-linked"
    cluster.call("repo", "delete", name)
    before_purge = cluster.try_call("repo", "import", source, "--finalize")
    log_message("before the purge:", before_purge.returncode, before_purge.stderr)
    wait_until(lambda: cluster.call("sweep", "run") and cluster.send_request(f"/repositories/show?name={name}")[0] == 404, "the purge")
    time.sleep(2)
    cluster.call("sweep", "run")
    after_purge = cluster.try_call("repo", "import", source, "--finalize")
    commit_id = cluster.read_main(name)
    if before_purge.returncode or not commit_id.startswith("failure"):
        return f"the import exits with {before_purge.returncode} before the purge and {after_purge.returncode} after it; main of the purged {name} is {commit_id}"


run_scenario(check_deleted_work_tree)
