"""A small spot market for checks: a network, a link and a disk for each machine, notices from a mock of AWS's metadata service, and checked traffic.

It needs lib.py, a private story, and `go`, `ip`, `tc`, `nft` and `nsenter`. SPOT_LOAD may name a built testdata/spot_load.go. RECORD names a folder that keeps the logs."""
import glob, http.server, re
import lib
from lib import *

E, HERE, PASSWORD = os.environ.get, os.path.dirname(os.path.abspath(__file__)), "market-password"


class Market(Fleet):
    """Pools are named like a1: the letter is the zone. Disks are in memory, and `disk_mb` makes them real ones of that size."""

    def __init__(self, pools, shards, on_demand=0, mbit=0, disk_mb=0, flags=(), gateways=2, binary=None, cells=1):
        super().__init__(*flags, *(["--link-mbit", mbit] if mbit else []))
        self.mbit, self.disk_mb, self.binary, self.began = mbit, disk_mb, binary or lib._binary, time.time()
        self.ip, self.notices, self.count, self.load, self.lock, self.timers, self.expected = {}, {}, 0, None, threading.RLock(), [], set()
        self.hints = set()  # addresses
        for point in "/run", "/dev/shm", self.dir:
            mount("-t", "tmpfs", "none", point)
        system("ip", "addr", "add", "10.9.0.1/32", "dev", "lo")
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")  # of the private network only
        system("nft", "add table ip t; add set ip t cut { type ipv4_addr . ipv4_addr; }; add set ip t gone { type ipv4_addr; }; "
               "add chain ip t f { type filter hook forward priority 0; }; add rule ip t f ip saddr . ip daddr @cut drop; "
               "add rule ip t f ip saddr @gone drop; add rule ip t f ip daddr @gone drop")
        self.spotkv("secret", self.path("secret"))
        self.environment.update(SPOTKV_SECRET_FILE=self.path("secret"), GOMAXPROCS="2", SPOTKV_HTTP_PASSWORD=PASSWORD)
        self._serve_notices()
        for i in range(on_demand):
            self.add("abc"[i % 3] + f"-od{i}")
        for pool, machines in pools.items():
            for _ in range(machines):
                self.add(pool)
        self.found(shards, "--cells", cells)
        self.gates = [f"g{i}" for i in range(gateways)]
        for name in self.gates:
            self.gate(name)

    def _serve_notices(self):
        market = self

        class Metadata(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                deadline, text = market.notices.get(self.client_address[0]), ""
                if self.path.endswith("instance-action") and deadline:
                    text = json.dumps({"action": "terminate", "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))})
                elif self.path.endswith("rebalance") and self.client_address[0] in market.hints:
                    text = json.dumps({"noticeTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(market.began))})
                elif self.path.endswith(("token", "zone", "instance-type", "instance-id")):
                    text = "x"
                self.wfile.write(f"HTTP/1.1 {200 if text else 404} -\r\nX-Aws-Ec2-Metadata-Token-Ttl-Seconds: 21600\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode())
            do_PUT, timeout = do_GET, 10

            def log_message(self, *_):
                pass
        http.server.ThreadingHTTPServer.request_queue_size = 128
        server = http.server.ThreadingHTTPServer(("10.9.0.1", 80), Metadata)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def note(self, *words):
        say(f"{time.time() - self.began:7.1f}", *words)

    def network(self, name):
        if name not in self.ip:
            self.ip[name] = ip = f"10.9.{1 + len(self.ip) // 200}.{1 + len(self.ip) % 200}"
            system("sh", "-ec", f"""ip netns add {name}; ip link add name v{name} type veth peer name eth0 netns {name}
                ip link set v{name} up; ip route add {ip} dev v{name} src 10.9.0.1; ip -n {name} link set lo up
                ip -n {name} addr add {ip}/32 dev eth0; ip -n {name} link set eth0 up; ip -n {name} route add default via 10.9.0.1 dev eth0 onlink""")
        return self.ip[name]

    def limit(self, name):
        bucket = f"root tbf rate {self.mbit}mbit burst 140kb latency 50ms"
        system("sh", "-ec", f"tc qdisc replace dev v{name} {bucket}; tc -n {name} qdisc replace dev eth0 {bucket}")

    def unlimit(self, name):
        subprocess.run(f"tc qdisc del dev v{name} root; tc -n {name} qdisc del dev eth0 root", shell=True, capture_output=True)

    def start(self, name, *words, **variables):
        with open(self.path(name + ".log"), "a") as log:
            p = subprocess.Popen(["nsenter", f"--net=/run/netns/{name}", self.binary, *map(str, words), "--http", self.ip[name] + ":8000"],
                                 stdin=subprocess.DEVNULL, stdout=log, stderr=log, env={**self.environment, **variables})
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)
        self.expected.discard(name)

    def some_seeds(self):
        """The on-demand machines, as the manual advises, or else any that run."""
        return self.addresses([n for n in self.awake() if "-od" in self.pool(n)] or self.awake())

    def add(self, pool):
        with self.lock:
            self.count += 1
            name = f"n{self.count}"
            if self.disk_mb:
                os.mkdir(self.path(name))
                mount("-t", "tmpfs", "-o", f"size={self.disk_mb}m", "none", self.path(name))
            kind = ["--on-demand"] if "-od" in pool else ["--cloud", "aws", "--metadata-url", "http://10.9.0.1"]
            self.node(name, pool, pool[0], *kind, at=self.network(name) + ":7000", seeds=self.some_seeds() if self.load else None)
            if self.load and self.mbit:
                self.limit(name)
            return name

    def restart(self, name):
        self.node(name, *self.place[name], at=self.address[name], seeds=self.some_seeds() or self.addresses(self.address))

    def gate(self, name):
        self.start(name, "gateway", "--listen", self.network(name) + ":6379", "--seed", self.some_seeds(), "--memory-mb", 256,
                   "--zone", "abc"[int(name[1]) % 3], SPOTKV_PASSWORD=PASSWORD)

    def awake(self):
        return [name for name in list(self.address) if name in self.processes and self.running(name) and name not in self.frozen]

    def pool(self, name):
        return self.place[name][0]

    def machines(self, *pools):
        """The machines without a notice whose pools begin so: a1 is a pool, and a is a zone."""
        return [n for n in list(self.address) if self.pool(n).startswith(pools or "") and self.ip[n] not in self.notices]

    def kill(self, *names):
        self.expected |= set(names)
        super().kill(*names)

    def later(self, seconds, do):
        timer = threading.Timer(seconds, do)
        timer.daemon = True
        self.timers.append(timer)
        timer.start()

    def reclaim(self, names, notice, replace_after=None):
        """Gives notice and returns. At the deadline the machines drop off the network, and their disks are deleted."""
        deadline = int(time.time() + notice + 1) if notice else 0
        self.notices.update({self.ip[n]: deadline for n in names})
        self.note(f"{notice} s of notice for", *[f"{n}/{self.pool(n)}" for n in names])

        def take():
            with self.lock:
                system("nft", "add element ip t gone { %s }" % ", ".join(self.ip[n] for n in names))
                self.kill(*names)
                for name in names:
                    del self.address[name]
                    subprocess.run(["umount", self.path(name)], capture_output=True)
                    shutil.rmtree(self.path(name), ignore_errors=True)
            self.note("gone:", *names)
            for name in names if replace_after is not None else []:
                self.later(replace_after() if callable(replace_after) else replace_after, lambda p=self.pool(name): self.note("new:", self.add(p), p))
        if names:
            self.later(max(0, deadline - time.time()), take)

    def cut(self, names, verb="add"):
        """Parts these from all others. They still reach each other, and the operator reaches all."""
        others = [n for n in list(self.address) + self.gates if n not in names]
        pairs = [f"{self.ip[a]} . {self.ip[b]}, {self.ip[b]} . {self.ip[a]}" for a in names for b in others]
        system("nft", "add element ip t cut { %s }" % ", ".join(pairs))

    def heal(self):
        system("nft", "flush set ip t cut")

    def traffic(self, *flags):
        """Loads the data, waits for the standbys, and then limits the links."""
        program = E("SPOT_LOAD") or self.path("spot_load")
        if not E("SPOT_LOAD"):
            system("go", "build", "-o", program, os.path.join(HERE, "testdata", "spot_load.go"))
        self.load = subprocess.Popen([program, "-gateways", ",".join(self.ip[g] + ":6379" for g in self.gates), "-password", PASSWORD, *map(str, flags)],
                                     stdin=subprocess.PIPE, stdout=open(self.path("load.log"), "w"), env={**os.environ, "GOMAXPROCS": "2"})
        self.load.ends_by = signal.SIGKILL
        lib._processes.append(self.load)
        within(150, lambda: self.printed() or self.load.poll() is not None)
        need(self.printed()[:1] == ["ready"], f"the data was not loaded: {self.printed()[:1]}")
        need(within(60, self.healthy), "the loaded cluster did not get healthy")
        for name in self.address if self.mbit else []:
            self.limit(name)
        time.sleep(3)
        self.began = time.time()

    def printed(self):
        return open(self.path("load.log")).read().splitlines()

    def seconds(self, since=0, until=1e9):
        """For each second of the traffic: its time, the longest call in ms, and the failures by their text."""
        rows = [(float(line.split()[1]) - self.began, int(line.split()[7]), {text: int(n) for n, text in re.findall(r" \| (\d+) ([^|]+?)(?= \||$)", line)})
                for line in self.printed()[:-1] if line.startswith("second")]
        return [row for row in rows if since <= row[0] <= until]

    def seen(self, since=0, until=1e9):
        """What clients saw, in words."""
        rows, failures = self.seconds(since, until), {}
        for _, _, texts in rows:
            for text, n in texts.items():
                failures[text.partition(": ")[2]] = failures.get(text.partition(": ")[2], 0) + n
        return f"the longest call took {max((r[1] for r in rows), default=0)} ms, and {sum(failures.values())} failed in {sum(bool(r[2]) for r in rows)} s" + "".join(
            f"; {n} got {text:.130}" for text, n in sorted(failures.items(), key=lambda f: -f[1])[:4])

    def verdict(self):
        """Ends the traffic, which reads everything back and judges its record."""
        self.load.stdin.close()
        time.sleep(1)
        for name in list(self.address):
            self.unlimit(name)
        code, lines = self.load.wait(), self.printed()
        self.keep()
        crashed = set(self.ended()) - self.expected
        expect(not crashed, f"{sorted(crashed)} ended by themselves")
        expect(code != 1, "; ".join([line for line in lines if line.startswith("BROKEN")][:3]))
        need(code == 0, f"the traffic failed: {lines[-1:]}")
        return lines[-1]

    def keep(self):
        if E("RECORD"):
            os.makedirs(E("RECORD"), exist_ok=True)
            open(self.path("status.log"), "w").write(f"began {self.began}\n" + self.command("status").stdout)
            for log in glob.glob(self.path("*.log")):
                shutil.copy(log, E("RECORD"))
