#!/usr/bin/env python3
# The surviving directory member lacks a `repo rename`. After `node rebuild-group`, the intact repository answers 404
# under both names, every export fails for it, and `audit` reports nothing; the runbook does not list the case.
# --control renames before the survivor stops.
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

IS_CONTROL = "--control" in sys.argv
if os.environ.get("REPRO_IN_NAMESPACE") != "1":
    os.environ["REPRO_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, os.path.abspath(__file__), *sys.argv[1:]])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
MOVER = str(Path(os.environ.get("MOVER_BIN", "bin/mover")).resolve())
ROOT = Path(tempfile.mkdtemp(prefix="repro-"))
os.environ.update(
    MOVER_CLUSTER=str(ROOT / "cluster"), XDG_STATE_HOME=str(ROOT / "state"), GIT_CONFIG_GLOBAL=os.devnull,
    GIT_TERMINAL_PROMPT="0", NO_PROXY="127.0.0.1", no_proxy="127.0.0.1", GIT_AUTHOR_NAME="T",
    GIT_COMMITTER_NAME="T", GIT_AUTHOR_EMAIL="t@example.com", GIT_COMMITTER_EMAIL="t@example.com")
CLEANUP = contextlib.ExitStack()


def run_command(*arguments, check=True, stdin=""):
    result = subprocess.run(list(map(str, arguments)), input=stdin, capture_output=True, text=True,
                            errors="replace", timeout=150)
    if check and result.returncode:
        raise RuntimeError(f"{arguments}: exit status {result.returncode}: {result.stderr[-400:]}")
    return result


def run_mover(*arguments, check=True):
    return run_command(MOVER, *arguments, check=check)


def run_git(directory, *arguments, stdin=""):
    return run_command("git", "-C", directory, *arguments, stdin=stdin).stdout.strip()


def start_process(*arguments, log_path=os.devnull):
    with open(log_path, "w") as log_file:
        process = subprocess.Popen(list(map(str, arguments)), stdout=log_file, stderr=log_file)
    CLEANUP.callback(lambda: (process.kill(), process.wait()))
    return process


def start_cluster(*options):
    CLEANUP.callback(run_mover, "cluster", "down", check=False)
    run_mover("cluster", "up", *(options or ("--namespaces", 1, "--gateways", 1, "--replicas", 1)))
    global GATEWAY_URL, TOKEN
    GATEWAY_URL = json.loads(run_mover("cluster", "status", "--json").stdout)["gatewayUrls"][0]
    TOKEN = (ROOT / "cluster" / "admin.token").read_text().strip()


def get_url(name):
    return f"{GATEWAY_URL.replace('://', f'://git:{TOKEN}@')}/{name}.git"


def list_refs(location):
    return run_git(ROOT, "ls-remote", "--refs", location)


def list_names():
    return sorted(item["name"] for item in json.loads(run_mover("repo", "list", "--json").stdout))


def add_commit(repository, ref="refs/heads/main", parent=None):
    tree = run_git(repository, "mktree")
    commit = run_git(repository, "commit-tree", "-m", os.urandom(8).hex(), *(["-p", parent] if parent else []), tree)
    run_git(repository, "update-ref", ref, commit)
    return commit


def create_repository(path):
    run_git(ROOT, "init", "-q", "--bare", "--template=", "-b", "main", path)
    add_commit(path)
    return path


def wait_until(predicate, description, timeout=60, interval=0.05):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout} s: {description}")
        time.sleep(interval)


def run_check(check):
    """check returns a list of violations. Exit status: 1 if it has any, 0 if not, 2 on a harness failure."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUP:
            violations = check()
        verdict, exit_status = ("BUG: " + "; ".join(violations), 1) if violations else ("OK", 0)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_status = f"HARNESS FAILURE: {error}", 2
    finally:
        shutil.rmtree(ROOT, ignore_errors=True)
    print(verdict)
    sys.exit(exit_status)


def check_behavior():
    start_cluster("--namespaces", 1, "--gateways", 1)
    source = create_repository(ROOT / "source.git")
    run_mover("repo", "import", source, "--name", "before")
    steps = [("cluster", "stop-node", "directory-3"), ("repo", "rename", "before", "after")]
    for step in reversed(steps) if IS_CONTROL else steps:
        run_mover(*step)
        time.sleep(1)
    for node_id in ("coordinator-1", "coordinator-2", "directory-1", "directory-2"):
        run_mover("cluster", "stop-node", node_id)
    for node_id in ("directory-1", "directory-2"):
        shutil.rmtree(ROOT / "cluster" / "nodes" / node_id / "data")
    run_mover("node", "rebuild-group", "directory-3", "--accept-data-loss")
    run_mover("cluster", "stop-node", "gateway-1")
    run_mover("cluster", "up")
    run_mover("sweep", "run")

    def list_readable_names():
        return [name for name in ("before", "after") if not run_command("git", "ls-remote", get_url(name), check=False).returncode]

    time.sleep(10)
    readable_names = list_readable_names()
    audit = run_mover("audit").stdout
    print(f"readable names: {readable_names}\naudit: {audit}")
    if readable_names:
        return []
    result = run_mover("repo", "rename", "before", "after", check=False)
    print(f"repeated rename: exit status {result.returncode} {result.stderr}; readable names: {list_readable_names()}")
    return [] if "before" in audit else ["the repository answers 404 under both names, and `audit` does not report it"]


run_check(check_behavior)
