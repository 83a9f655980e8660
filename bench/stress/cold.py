"""cold.py KEYS [loads]: imports keys into five nodes that each hold every shard, and starts those again with the least memory.

Prints what reads and counts then cost, and what the import and a restore did, or with `loads` only those.
30 million keys of 100 bytes are 60 times that memory.
"""

import os
import socket
import subprocess
import sys
import tempfile
import time

from costs import await_merges, cost_of, counters
from lib import GATEWAY, LOAD, PORT, Cluster, say

keys, size = int(sys.argv[1]), 100
LEAST_MEMORY, REQUESTS = 64, 8000


def fill(c: Cluster, *command: object) -> None:
    cost = cost_of(c, lambda: (c.cli(*command, "--rate-mb", 0), await_merges(c)))
    gb = c.metrics(0)["spotkv_node_replica_bytes"] / 1e9
    say(f"{command[0]} of {gb:.2f} GB, with its merges: {cost['seconds']:.0f} s. CPU seconds a GB: {cost['cpu'] / gb:.0f} on the nodes, {cost['tools'] / gb:.0f} in the tool")


def ask(command: str) -> None:
    with socket.create_connection(("127.0.0.1", PORT + GATEWAY)) as connection:
        connection.sendall(command.encode() + b"\r\n")
        say(command, connection.recv(1000))


def read_cold(c: Cluster) -> None:
    c.memory = LEAST_MEMORY
    for i in range(c.nodes):
        c.processes[i].kill()
        c.processes[i].wait()
        c.start_node(i)
    c.cli("wait")
    time.sleep(3)
    await_merges(c)
    c.load(f"-reads 1 -keys {keys} -size {size} -conns 8 -pipe 64 -unordered -for 6s")
    for name, flags in [("GET", "-reads 1"), ("GET of an absent key", "-reads 1 -prefix no:"), ("SET", "")]:
        before = counters(c)
        c.load(f"{flags} -keys {keys} -size {size} -conns 200 -patience 10s -rate 2000:{REQUESTS / 2000}")
        say(f"{name}: {(counters(c) - before)['syscr'] / REQUESTS:.2f} calls that read, on all nodes")
    c.load("-prefix brief: -keys 1000 -fill", "-extra", "PX 1")
    for command in "DBSIZE", "INFO keyspace":
        cost = cost_of(c, lambda command=command: ask(command))
        say(f"    read {cost['rchar'] / 1e6:.1f} MB in {cost['seconds']:.2f} s")


with tempfile.TemporaryDirectory(dir=os.environ.get("SCRATCH")) as scratch:
    with Cluster(shards=64, memory=256) as c:
        subprocess.run([LOAD, "-rdb", f"{scratch}/keys.rdb", "-keys", str(keys), "-size", str(size)], check=True)
        fill(c, "import", "--from", f"{scratch}/keys.rdb")
        os.remove(f"{scratch}/keys.rdb")
        c.cli("backup", "--to", f"{scratch}/backup", "--rate-mb", 0)
        if "loads" not in sys.argv:
            read_cold(c)
    with Cluster(shards=64, memory=256) as c:
        fill(c, "restore", "--from", f"{scratch}/backup")
