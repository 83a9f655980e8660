"""Starts nodes and a gateway on loopback, and drives them with ./load. See README.md for the settings."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

SPOTKV, LOAD = os.environ["SPOTKV"], os.environ["LOAD"]
PORT = int(os.environ.get("PORT", 14500))
GATEWAY = 90  # its number among the processes


def pinned(variable: str) -> list[str]:
    return ["taskset", "-c", os.environ[variable]] if variable in os.environ else []


def say(*words: object) -> None:
    print(*words, flush=True)


def good(lines: list[dict]) -> int:
    return sum((line["counts"] or {}).get("good", 0) for line in lines)


def between(lines: list[dict], start: float, end: float) -> list[dict]:
    """Returns the intervals of a load that end within two of its seconds."""
    return [line for line in lines if not line["total"] and start + 0.2 < line["at"] <= end + 0.2]


class Cluster:
    def __init__(self, shards: int = 256, nodes: int = 5, memory: int = 1024, gateway: tuple = (), tls: bool = False):
        self.shards, self.nodes, self.memory, self.tls = shards, nodes, memory, tls
        self.gateway_flags = list(gateway)
        self.seed = ",".join(f"127.0.0.1:{PORT + i}" for i in range(3))
        self.processes: dict[int, subprocess.Popen] = {}

    def __enter__(self) -> "Cluster":
        self.dir = tempfile.mkdtemp(dir=os.environ.get("SCRATCH"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
        try:
            self.found()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for number, process in self.processes.items():
            if process.poll() is not None:
                say("process", number, "ended by itself with", process.returncode)
            process.kill()
            process.wait()
        shutil.rmtree(self.dir)

    def found(self) -> None:
        for i in range(self.nodes):
            self.start_node(i)
        self.cli("init", "--shards", self.shards, "--machines", self.nodes, *(["--no-standbys"] if self.nodes < 6 else []))
        if self.tls:
            cert, key = f"{self.dir}/cert.pem", f"{self.dir}/key.pem"
            request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost"
            subprocess.run([*request.split(), "-keyout", key, "-out", cert], check=True, capture_output=True)
            self.gateway_flags += ["--tls-cert", cert, "--tls-key", key]
        self.spawn(GATEWAY, "GATEWAY_CPUS", ["gateway", "--listen", f"127.0.0.1:{PORT + GATEWAY}", *self.gateway_flags])
        self.cli("wait")
        while not self.ready(GATEWAY):
            time.sleep(0.1)

    def start_node(self, i: int) -> None:
        place = ["--name", f"n{i}", "--pool", f"p{i}", "--zone", f"z{i % 3}"]
        self.spawn(i, "NODE_CPUS", ["node", "--dir", f"{self.dir}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--memory-mb", self.memory, *place])

    def spawn(self, number: int, cpus: str, args: list) -> None:
        args = [*args, "--cloud", "none", "--seed", self.seed, "--http", f"127.0.0.1:{PORT + 100 + number}"]
        with open(f"{self.dir}/{number}.log", "a") as log:
            self.processes[number] = subprocess.Popen([*pinned(cpus), SPOTKV, *map(str, args)], stdout=log, stderr=log)

    def cli(self, *args: object) -> str:
        return subprocess.run([SPOTKV, *map(str, args), "--seed", self.seed], capture_output=True, text=True, check=True).stdout

    def start_load(self, flags: str, *more: str) -> subprocess.Popen:
        args = ["-addr", f"127.0.0.1:{PORT + GATEWAY}", *(["-tls"] if self.tls else []), *flags.split(), *more]
        return subprocess.Popen([*pinned("LOAD_CPUS"), LOAD, *args], stdout=subprocess.PIPE, text=True)

    def await_load(self, load: subprocess.Popen) -> list[dict]:
        """Returns a line for each interval, and then the total."""
        lines = []
        for text in load.stdout:
            lines.append(json.loads(text))
            if os.environ.get("VERBOSE"):
                say("   ", text.strip())
        if load.wait() != 0 or "WRONG" in (lines[-1]["counts"] or {}):
            sys.exit("the load failed, or read a wrong value")
        return lines

    def load(self, flags: str, *more: str) -> list[dict]:
        return self.await_load(self.start_load(flags, *more))

    def rate(self, flags: str, *more: str) -> int:
        """Returns what a closed loop is served in a second."""
        total = self.load(flags + " -every 1h", *more)[-1]
        return round(good([total]) / total["at"])

    def get(self, number: int, path: str) -> bytes:
        return urllib.request.urlopen(f"http://127.0.0.1:{PORT + 100 + number}{path}", timeout=90).read()

    def ready(self, number: int) -> bool:
        try:
            self.get(number, "/readyz")
        except OSError:
            return False
        return True

    def metrics(self, number: int) -> dict[str, float]:
        return {name: float(value) for name, value in re.findall(r"^(\w\S*) (\S+)$", self.get(number, "/metrics").decode(), re.M)}

    def summed(self, metric: str) -> float:
        """Adds a metric up over the nodes."""
        return sum(self.metrics(i).get(metric, 0) for i in range(self.nodes))
