#!/usr/bin/env python3
# One member loses the content of a volume's `hashes` and `sums` (they read as zeros). Its `data` and the other members are intact.
# The repair first saves each chunk that differs from its hash, which is the whole volume. That fills the disk, and the repair never ends.
# --data overwrites `data` instead. --control zeroes only the first 4 KiB of `hashes`.
import glob
import contextlib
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
import urllib.parse

MOVER_BIN = os.path.abspath(os.environ["MOVER_BIN"])
IS_CONTROL = "--control" in sys.argv
CMD_READ, CMD_WRITE, CMD_FLUSH, CMD_TRIM = 0, 1, 3, 4
MIB = 1 << 20


class Cluster:
    def __init__(self, directory):
        self.directory = directory

    def try_command(self, *arguments):
        command = [MOVER_BIN, *map(str, arguments), "--cluster", self.directory, "--json"]
        return subprocess.run(command, capture_output=True, text=True, timeout=300)

    def run_command(self, *arguments):
        result = self.try_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"mover {arguments}: exit status {result.returncode}: {result.stderr[-300:]}")
        return json.loads(result.stdout or "null")

    def list_nodes(self, role):
        return [node for node in self.run_command("cluster", "status")["nodes"] if node["role"] == role]

    def get_config_path(self, node_id):
        return os.path.join(self.directory, "nodes", node_id, "node.json")

    def get_nbd_port(self, node_id):
        with open(self.get_config_path(node_id)) as config_file:
            return int(json.load(config_file)["nbdAddress"].rsplit(":", 1)[1])

    def create_attached_volume(self, name, size):
        """Returns the export name."""
        self.run_command("volume", "create", name, "--size", size, "--namespace", "ns-1")
        return urllib.parse.urlsplit(self.run_command("volume", "attach", name)["nbdUri"]).path[1:]


class NbdClient:
    """A fixed newstyle client that uses simple replies."""

    def __init__(self, port, export_name, timeout=60):
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.read_lengths = {}
        self.cookie = 0
        self.receive_bytes(18)
        name = export_name.encode()
        option_data = struct.pack(">I", len(name)) + name + b"\0\0"
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 7, len(option_data)) + option_data)
        reply_type = 0
        while reply_type != 1:
            _, _, reply_type, length = struct.unpack(">QIII", self.receive_bytes(20))
            message = self.receive_bytes(length)
            if reply_type >> 31:
                raise ConnectionError(f"NBD_OPT_GO was refused: {message!r}")

    def receive_bytes(self, length):
        data = bytearray()
        while len(data) < length:
            part = self.socket.recv(length - len(data))
            if not part:
                raise ConnectionError("the gateway closed the connection")
            data += part
        return bytes(data)

    def send_request(self, command, offset, length, payload=b""):
        self.cookie += 1
        self.read_lengths[self.cookie] = length if command == CMD_READ else 0
        self.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, self.cookie, offset, length) + payload)

    def receive_reply(self):
        """Returns the NBD error and the data."""
        _, error, cookie = struct.unpack(">IIQ", self.receive_bytes(16))
        length = self.read_lengths.pop(cookie)
        return error, b"" if error else self.receive_bytes(length)

    def write_bytes(self, offset, payload):
        """Returns the NBD error."""
        self.send_request(CMD_WRITE, offset, len(payload), payload)
        return self.receive_reply()[0]

    def read_bytes(self, offset, length):
        self.send_request(CMD_READ, offset, length)
        error, data = self.receive_reply()
        if error:
            raise RuntimeError(f"read of {length} bytes at offset {offset} failed with error {error}")
        return data


def run_reproduction(check_cluster, *cluster_options):
    """check_cluster(cluster, work_directory) returns (has_bug, verdict)."""
    if "MOVER_REPRO_ISOLATED" not in os.environ:
        os.environ["MOVER_REPRO_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    work_directory = tempfile.mkdtemp(prefix="mover-repro-", dir=os.environ.get("TMPDIR", "/dev/shm"))
    cluster = Cluster(os.path.join(work_directory, "cluster"))
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cluster.run_command("cluster", "up", *cluster_options)
        has_bug, verdict = check_cluster(cluster, work_directory)
        exit_status, verdict = int(has_bug), ("BUG: " if has_bug else "OK: ") + verdict
    except Exception as error:
        exit_status, verdict = 2, f"HARNESS FAILURE: {error!r}"
    finally:
        with contextlib.suppress(Exception):
            cluster.try_command("cluster", "down")
        shutil.rmtree(work_directory, ignore_errors=True)
    print(verdict)
    sys.exit(exit_status)



VOLUME_MIB, FREE_MIB = 600, 200


def check_repair(cluster, work_directory):
    nodes = cluster.list_nodes("storage")
    node_id = nodes[-1]["id"]
    node_directory = os.path.dirname(cluster.get_config_path(node_id))
    data_directory = os.path.join(node_directory, "data")
    client = NbdClient(cluster.get_nbd_port("gateway-1"), cluster.create_attached_volume("acme/workspace", "1GiB"))
    other_export_name = cluster.create_attached_volume("acme/other", "1GiB")
    for index in range(VOLUME_MIB // 4):
        if client.write_bytes(index * 4 * MIB, os.urandom(4 * MIB)):
            raise RuntimeError("a write failed")
    volume_id = cluster.run_command("volume", "show", "acme/workspace")["id"]
    cluster.run_command("cluster", "down")
    # The member gets a file system of its own, with FREE_MIB of free space.
    os.rename(data_directory, data_directory + ".old")
    os.mkdir(data_directory)
    used_mib = int(subprocess.check_output(["du", "-sm", data_directory + ".old"]).split()[0])
    subprocess.run(f"mount -t tmpfs -o size={used_mib + FREE_MIB}m,mode=700 tmpfs {data_directory}"
                   f" && cp -a {data_directory}.old/. {data_directory} && rm -r {data_directory}.old", shell=True, check=True)
    try:
        [replica_directory] = glob.glob(f"{data_directory}/copies/{volume_id}-*")
        contents = ({"hashes": bytes(4096)} if IS_CONTROL else {"data": b"x" * VOLUME_MIB * MIB} if "--data" in sys.argv
                    else {"hashes": bytes(VOLUME_MIB * MIB // 128), "sums": bytes(os.path.getsize(replica_directory + "/sums"))})
        for name, content in contents.items():
            with open(os.path.join(replica_directory, name), "r+b") as file:
                file.write(content)
        cluster.run_command("cluster", "up")
        deadline = time.monotonic() + 25
        while time.monotonic() < deadline:
            time.sleep(1)
            log = subprocess.getoutput(f"cat {node_directory}/*.log")
            if "Repaired " + replica_directory in log:
                return False, "the replica was repaired"
        print(subprocess.getoutput(f"grep -hE 'WARN|ERROR' {node_directory}/*.log | tail -5 | cut -c1-330"))
        if " is DAMAGED" not in log:
            raise RuntimeError("the damage was not detected")
        saved_mib = subprocess.getoutput(f"du -sm {data_directory}/saved").split()[0]
        free_mib = shutil.disk_usage(data_directory).free // MIB
        other_client = NbdClient(cluster.get_nbd_port("gateway-1"), other_export_name)
        errors = [other_client.write_bytes(index * MIB, b"y" * MIB) for index in range(3)]
        return True, f"no repair within 25 s; saved/ has {saved_mib} MiB, {free_mib} MiB are free; errors of writes to another volume: {errors}"
    finally:
        cluster.try_command("cluster", "down")
        subprocess.run(["umount", "-l", data_directory])


run_reproduction(check_repair, "--namespaces", 1, "--gateways", 1, "--set", "scrub.interval=3s",
                 "--set", "storage.reservedSpace=64MiB", "--set", "gateway.volumeHoldTimeout=5s")
