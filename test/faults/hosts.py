"""A cell on hosts that withhold time, for the checks of the full fleet's failures. It needs Go, and root for exact stops.

Unlike the scenarios' weather, this stops gateways too, and has gateways that are only counted. So a small cell gets the
full fleet's window for each gateway, without the full fleet's load.
"""
import collections
import concurrent.futures
import ctypes
import fcntl
import json
import math
import os
import random
import re
import signal
import socket
import struct
import subprocess
import urllib.request

import lib
from lib import Client, Fleet, mount, need, system, within

_libc, _NETWORK = ctypes.CDLL(None), 0x40000000

POOLS = [("m.a", "a", 6), ("c.a", "a", 2), ("r.a", "a", 2), ("m.b", "b", 3), ("c.b", "b", 2), ("r.b", "b", 2),
         ("m.c", "c", 3), ("c.c", "c", 2), ("r.c", "c", 2)]


def setting(name, usual):
    return type(usual)(os.environ.get(name, usual))


def shares(mean, count, rng):
    """Stolen shares with the spread of the full fleet's hosts: a gamma distribution of shape 2."""
    found = []
    for rank in range(count):
        x = 0.0
        while 1 - math.exp(-x) * (1 + x) < (rank + 0.5) / count:
            x += 0.002
        found.append(min(mean * x / 2, 0.75))
    rng.shuffle(found)
    return found


class Cell(Fleet):
    """Nodes whose disks are in memory, in a private story.

    With `tunnels`, each of the first so many processes has a network of its own, whose packets `jitter` can hold up."""

    def __init__(self, pools=POOLS, on_demand=3, memory_mb=512, in_memory=True, processors=2, tunnels=0):
        super().__init__(memory_mb=memory_mb)
        if in_memory:
            mount("-t", "tmpfs", "tmpfs", self.dir)
        self.environment["GOMAXPROCS"] = str(processors)
        self.http, self.ports, self.tool = {}, {}, self.path("hostload")
        self.networks, self.host = [], {}
        system("go", "build", "-o", self.tool, os.path.join(os.path.dirname(os.path.abspath(__file__)), "testdata/hostload.go"))
        if tunnels:
            self._dig(tunnels)
        for i in range(on_demand):
            self.add(f"od{i}", f"od{i}", "abc"[i % 3], "--on-demand")
        for pool, zone, count in pools:
            for i in range(count):
                self.add(f"{pool}{i}", pool, zone)

    def _dig(self, count):
        home, devices = os.open("/proc/self/ns/net", os.O_RDONLY), []
        for i in range(count + 1):
            need(i == 0 or _libc.unshare(_NETWORK) == 0, "no network namespace")
            self.networks.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            devices.append(os.open("/dev/net/tun", os.O_RDWR))
            fcntl.ioctl(devices[-1], 0x400454CA, struct.pack("16sH22x", b"tun", 0x1001))  # TUNSETIFF, with bare packets
            subprocess.run(["ip", "-batch", "-"], text=True, check=True,
                           input=f"link set lo up\naddr add 10.7.0.{i + 1}/24 dev tun\nlink set tun txqueuelen 10000 up\n")
        _libc.setns(home, _NETWORK)

        def renumber():
            for i, fd in enumerate([fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, 600) for fd in devices]):
                os.dup2(fd, i + 3)
        self.tunnel = subprocess.Popen([self.tool, "tunnel", str(count + 1)], stdin=subprocess.PIPE, text=True, preexec_fn=renumber, close_fds=False)
        need(self.spotkv("secret", self.path("secret")).returncode == 0, "no secret")
        self.environment["SPOTKV_SECRET_FILE"] = self.path("secret")

    def jitter(self, name, share=0, slice=0, delay=0, mbit=0):
        """The host's packets stand still, both ways, for that share of the time in slices of that mean length. All that it sends is `delay` late.

        Its link carries `mbit` each way, if that is not zero."""
        print(self.host[name], share, slice, delay, mbit, file=self.tunnel.stdin, flush=True)

    def _place(self, name):
        if name not in self.host:
            self.host[name] = len(self.host) + 1 if len(self.host) + 1 < len(self.networks) else 0
        return self.host[name]

    def start(self, name, *words, **_):
        """Every process also gets an HTTP port, and a gateway its clients' port, in the story's own network."""
        host, sockets = self._place(name), {"--http-fd": socket.create_server(("127.0.0.1", 0))}
        self.http[name] = "127.0.0.1:%d" % sockets["--http-fd"].getsockname()[1]
        if words[0] == "gateway":
            sockets["--listen-fd"] = socket.create_server(("127.0.0.1", 0), backlog=4096)
            self.ports[name] = sockets["--listen-fd"].getsockname()[1]
        with open(self.path(name + ".log"), "a") as log:
            p = subprocess.Popen([lib._binary, *map(str, words), *(f"{flag}={s.fileno()}" for flag, s in sockets.items())],
                                 stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment, pass_fds=[s.fileno() for s in sockets.values()],
                                 preexec_fn=(lambda: _libc.setns(self.networks[host], _NETWORK)) if host else None)
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)

    def add(self, name, pool, zone, *flags):
        host = self._place(name)
        self.node(name, pool, zone, *flags, at=f"10.7.0.{host + 1}:7000" if host else None)

    def init(self, shards, *flags):
        done = self.spotkv("init", "--seed", self.seeds, "--shards", shards, "--machines", len(self.address), *flags, seconds=100)
        need(done.returncode == 0, f"init failed: {done.stderr}")

    def settle(self, seconds=90):
        def settled():
            status = self.status()
            return status and status["shards"]["healthy"] == status["shards"]["total"] and not status.get("moves")
        need(within(seconds, settled, pause=1), "the new cluster did not settle")

    def gateways(self, count, *flags):
        names = [f"g{i}" for i in range(len(self.ports), len(self.ports) + count)]
        for name in names:
            self.start(name, "gateway", "--zone", "abc"[len(self.ports) % 3], "--seed", self.addresses(self.awake()[:3]), *flags)
        for name in names:
            need(Client(self.ports[name]).insist("GET", "nothing") is None, f"{name} does not answer")
        return names

    def load(self, gateways, seconds, **flags):
        """Sends traffic, and returns the figures of testdata/hostload."""
        words = [self.tool, "load", "-addr", ",".join(f"127.0.0.1:{self.ports[g]}" for g in gateways), f"-seconds={seconds}"]
        done = subprocess.run(["nice", "-n", "-10", *words, *(f"-{k}={v}" for k, v in flags.items())], capture_output=True, text=True)
        need(done.returncode == 0, f"the load failed: {done.stderr[-300:]}")
        return json.loads(done.stdout)

    def steal(self, hosts, **flags):
        """Hosts are pairs of a stolen share and the names of processes."""
        return _Weather(self, hosts, flags)

    def metrics(self, name):
        try:
            text = urllib.request.urlopen(f"http://{self.http[name]}/metrics", timeout=4).read().decode()
        except OSError:
            return {}
        return {k: float(v) for k, v in re.findall(r"^spotkv_(\S+) (\S+)$", text, re.M)}

    def totals(self, names):
        sums = collections.Counter()
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            for figures in pool.map(self.metrics, names):
                sums.update(figures)
        return sums

    def cpu(self, names):
        """The processor seconds that some processes have used."""
        total = 0
        for name in names:
            if self.running(name):
                with open(f"/proc/{self.processes[name].pid}/stat") as stat:
                    total += sum(map(int, stat.read().rpartition(")")[2].split()[11:13]))
        return total / os.sysconf("SC_CLK_TCK")


class _Weather:
    def __init__(self, cell, hosts, flags):
        spec = " ".join(f"{share}:" + ",".join(str(cell.processes[n].pid) for n in names) for share, names in hosts if share > 0)
        self.words, self.longest = spec and [cell.tool, "steal", "-hosts", spec, *(f"-{k.replace('_', '-')}={v}" for k, v in flags.items())], 0

    def __enter__(self):
        self.process = self.words and subprocess.Popen(self.words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        return self

    def __exit__(self, *_):
        if self.process:
            self.longest = float(self.process.communicate()[0] or 0)


def summary(figures):
    a = figures["All"]
    sent = a["Served"] + a["Refused"] + a["Failed"]
    return (f"of {sent} requests {a['Refused']} were refused ({100 * a['Refused'] / sent:.1f}%) and {a['Failed']} failed; "
            f"median {a['P50']:.0f} ms, p99 {a['P99']:.0f}, longest {a['Longest']:.0f}")
