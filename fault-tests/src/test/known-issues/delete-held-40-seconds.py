#!/usr/bin/env python3
# The manual says that a held API request is refused after gateway.holdTimeout (20 s).
# On a gateway that cannot reach the directory, `repositories/delete` and `volumes/close` wait 20 s twice, and answer after 40 s.
# --control sends a create instead, which waits once.
import http.client, json, os, select, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, traceback, urllib.parse

IS_CONTROL = "--control" in sys.argv
LAUNCHER = os.environ["MOVER_BIN"]


class Cluster:
    def __init__(self, directory):
        self.directory = os.path.join(directory, "cluster")

    def run_cli(self, *arguments, check=True, **options):
        result = subprocess.run([LAUNCHER, *arguments, "--cluster", self.directory, "--json"], capture_output=True, text=True, timeout=300, **options)
        if check and result.returncode:
            raise RuntimeError(f"mover {arguments} exited with {result.returncode}: {result.stderr[-500:]}")
        return json.loads(result.stdout) if check and result.stdout.strip() else result

    def start_cluster(self, *options):
        self.gateway_urls = self.run_cli("cluster", "up", *options)["gatewayUrls"]
        self.token = open(os.path.join(self.directory, "admin.token")).read().strip()

    def list_nodes(self, role):
        return [node for node in self.run_cli("cluster", "status")["nodes"] if node["role"] == role]

    def call_api(self, path, body=None, gateway_index=0):
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.gateway_urls[gateway_index]).netloc, timeout=150)
        connection.request("GET" if body is None else "POST", "/api/v1" + path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + self.token})
        response = connection.getresponse()
        return response.status, json.loads(response.read())

    def require_api(self, path, body=None, gateway_index=0):
        for _ in range(20):
            status, result = self.call_api(path, body, gateway_index)
            if status == 200:
                return result
            time.sleep(1)
        raise RuntimeError(f"{path} answered {status}: {result}")

    def prepare_partition(self, node_id):
        """Restart `node_id` with group id 4242, by which nftables selects its sockets."""
        self.run_cli("cluster", "stop-node", node_id, check=False)
        self.run_cli("cluster", "start-node", node_id, group=4242)

    def start_partition(self, nodes):
        ports = ", ".join(node["address"].rpartition(":")[2] for node in nodes)
        rules = "table ip partition { chain output { type filter hook output priority 0; meta skgid 4242 tcp dport { %s } drop; }; }" % ports
        subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)

    def end_partition(self):
        subprocess.run(["nft", "delete", "table", "ip", "partition"], check=True)

    def stop_cluster(self):
        if os.path.exists(os.path.join(self.directory, "cluster.json")):
            for node in self.run_cli("cluster", "status")["nodes"]:
                if node["pid"]:
                    os.kill(node["pid"], signal.SIGKILL)
            time.sleep(1)


def main(run_scenario):
    if os.environ.get("REPRO_NETWORK_NAMESPACE") != "1":
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "REPRO_NETWORK_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    directory = tempfile.mkdtemp(prefix="mover-repro-")
    cluster = Cluster(directory)
    try:
        failure = run_scenario(cluster, directory)
        exit_status, verdict = (1, "BUG: " + failure) if failure else (0, "OK: the bug is absent")
    except Exception as error:
        traceback.print_exc()
        exit_status, verdict = 2, f"HARNESS FAILURE: {error}"
    finally:
        cluster.stop_cluster()
        shutil.rmtree(directory, ignore_errors=True)
    print(verdict)
    sys.exit(exit_status)


def run_scenario(cluster, directory):
    cluster.start_cluster("--namespaces", "1", "--gateways", "1")
    cluster.prepare_partition("gateway-1")
    cluster.require_api("/repositories", {"name": "web"})
    cluster.require_api("/repositories/set-head", {"name": "web", "branch": "main"})
    cluster.start_partition(cluster.list_nodes("directory"))
    path, name = ("/repositories", "other") if IS_CONTROL else ("/repositories/delete", "web")
    start_time = time.monotonic()
    status, result = cluster.call_api(path, {"name": name})
    elapsed_seconds = time.monotonic() - start_time
    print(f"POST {path}: HTTP {status} after {elapsed_seconds:.1f} s", result.get("error", {}).get("message", ""))
    return elapsed_seconds > 30 and f"the request was held for {elapsed_seconds:.1f} s, but gateway.holdTimeout is 20 s"


main(run_scenario)
