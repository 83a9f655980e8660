#!/usr/bin/env python3
"""Records what many clients send and get through three gateways while machines fail, and checks the record.

USAGE
    SPOTKV=BINARY python3 history.py [control]          # `go`, `valkey-server`, `nft`, `ip`, `nsenter`, `unshare` on PATH
    MODE=mixed SECONDS_=120 SEED=7 RECORD=dir SPOTKV=BINARY python3 history.py
    python3 history_check.py DIR [lies]                 # judges a kept record again, or plants lies in it

    MODE      mixed (every fault), nodes, cuts, flaky, gateways, disks, losses, shrink, park, overload, calm;
              and notice and one (a node at a time), in which no request may fail or take 2 s
    SECONDS_  how long faults go on (100)     SCALE  the clients' pace (1)     ONLY  workloads, as history_load.go lists them
    RECORD    a folder that keeps ops.jsonl, events.json and the logs           NODES, POOLS, SHARDS, CELLS  (12, 6, 16, 1)
    GATEWAY_FLAGS, NODE_FLAGS  more settings                                    MEMORY, GATEWAY_MEMORY  in MiB (256; 64 for an overloaded gateway)
    FLOODERS  (48)     GATEWAY_FAULTS  such as term,pause     PATIENT=1  no client gives up early     HISTORY_GOCLIENT  see history_goclient.go

Each process has a network of its own, behind a router that drops packets between any two. Notices come from a mock of the
metadata service. A disk is emptied or put back only while all shards are healthy, so all faults are within the promises.
Right: history_check.py finds no promise broken. The control (MODE=calm) has no faults, and no client gives up early.
"""
import glob, hashlib, http.server
import lib
from lib import *
import history_check

E = os.environ.get
MODE, LENGTH, SEED = "calm" if CONTROL else E("MODE", "mixed"), float(E("SECONDS_", 100)), int(E("SEED", random.randrange(10**6)))
POOLS, PASSWORD, HERE = int(E("POOLS", 6)), "history-password", os.path.dirname(os.path.abspath(__file__))
lib.TIME_LIMIT = int(LENGTH) + 600 if E("SECONDS_") else 235
dice, events, notices = random.Random(SEED), [], {}


def note(what, *who):
    events.append({"t": int(time.time() * 1e6), "what": what, "who": list(who)})
    say(f"{time.time() % 10000:8.2f}", what, *who)


class Metadata(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        self.answer("token")

    def do_GET(self):
        deadline = notices.get(self.client_address[0])
        if self.path.endswith("instance-action") and deadline:
            self.answer(json.dumps({"action": "terminate", "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))}))
        else:
            self.answer("x" if self.path.endswith(("zone", "instance-type", "instance-id")) else None)

    def answer(self, text):
        try:
            self.send_response(200 if text else 404)
            self.send_header("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "21600")
            self.send_header("Content-Length", str(len(text or "")))
            self.end_headers()
            self.wfile.write((text or "").encode())
        except OSError:
            pass

    def log_message(self, *_):
        pass


class Cloud(Fleet):
    """A Fleet whose processes each have an address and a network of their own."""

    def __init__(self):
        super().__init__(*E("NODE_FLAGS", "").split(), memory_mb=E("MEMORY", 256))
        mount("-t", "tmpfs", "none", "/run")
        mount("-t", "tmpfs", "none", "/dev/shm")
        system("ip", "addr", "add", "10.9.0.1/32", "dev", "lo")
        open("/proc/sys/net/ipv4/ip_forward", "w").write("1")  # of the private network only
        system("nft", "add table ip t; add set ip t cut { type ipv4_addr . ipv4_addr; }; "
               "add chain ip t f { type filter hook forward priority 0; }; add rule ip t f ip saddr . ip daddr @cut drop; "
               "add chain ip t flaky; add rule ip t f jump flaky")
        self.spotkv("secret", self.path("secret"))
        self.environment.update(SPOTKV_SECRET_FILE=self.path("secret"), GOMAXPROCS="2")
        self.ip, self.count, self.gates, self.images, self.gone = {}, 0, ["g0", "g1", "g2"], {}, set()
        server = http.server.ThreadingHTTPServer(("10.9.0.1", 80), Metadata)
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def network(self, name):
        if name not in self.ip:
            self.ip[name] = ip = f"10.9.{1 + len(self.ip) // 200}.{1 + len(self.ip) % 200}"
            system("sh", "-ec", f"""ip netns add {name}; ip link add name v{name} type veth peer name eth0 netns {name}
                ip link set v{name} up; ip route add {ip} dev v{name} src 10.9.0.1; ip -n {name} link set lo up
                ip -n {name} addr add {ip}/32 dev eth0; ip -n {name} link set eth0 up
                ip -n {name} route add default via 10.9.0.1 dev eth0 onlink""")
        return self.ip[name]

    def start(self, name, *words, **variables):
        with open(self.path(name + ".log"), "a") as log:
            p = subprocess.Popen(["nsenter", f"--net=/run/netns/{name}", lib._binary, *map(str, words)], stdin=subprocess.DEVNULL,
                                 stdout=log, stderr=log, env={**self.environment, **variables})
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)
        self.gone.discard(name)

    def add(self, pool):
        self.count += 1
        name = f"n{self.count}"
        return self.node(name, f"p{pool}", f"z{pool % 3}", "--cloud", "aws", "--metadata-url", "http://10.9.0.1",
                         at=self.network(name) + ":7000", seeds=self.addresses(self.awake()) if events else None)

    def restart(self, name, at=None):
        self.node(name, *self.place[name], at=self.address[name], seeds=self.addresses(self.nodes()))

    def gate(self, name):
        note("gateway starts", name)
        self.start(name, "gateway", "--listen", self.network(name) + ":6379", "--seed", self.addresses(self.nodes()), "--memory-mb", E("GATEWAY_MEMORY", 64 if MODE == "overload" else 256),
                   "--zone", "z" + name[1], *E("GATEWAY_FLAGS", "").split(), SPOTKV_PASSWORD=PASSWORD)

    def nodes(self):
        return list(self.address)

    def pool(self, name):
        return int(self.place[name][0][1:])

    def kill(self, *names):
        self.gone |= set(names)
        super().kill(*names)

    def wake(self, *names):
        self.send(signal.SIGCONT, *names)
        self.frozen -= set(names)

    def unmark(self, name):
        """What a loss of power does to /dev/shm."""
        digest = hashlib.sha256(open("/proc/sys/kernel/random/boot_id", "rb").read() + self.path(name).encode()).hexdigest()
        for mark in glob.glob(f"/dev/shm/*/{digest[:32]}"):
            os.remove(mark)

    def cut(self, pairs):
        if pairs:
            system("nft", "add element ip t cut { %s }" % ", ".join(f"{self.ip[a]} . {self.ip[b]}" for a, b in set(pairs)))

    def heal(self):
        system("nft", "flush set ip t cut")

    def destroy(self, *names):
        self.cut([(a, b) for a in names for b in self.ip if a != b])
        self.kill(*names)
        for name in names:
            del self.address[name]
            system("ip", "link", "del", "v" + name)
            system("ip", "route", "add", self.ip[name], "dev", "lo")  # where packets vanish
            shutil.rmtree(self.path(name))
        self.heal()

    def settle(self, seconds=125):
        since = time.monotonic()
        if not within(seconds, self.healthy, pause=0.5):
            note("BROKEN P20", self.health())
            open(self.path("stuck.txt"), "a").write(self.command("status").stdout)
            return False
        note("healthy", round(time.monotonic() - since, 1))
        return True


def nap(low, high):
    time.sleep(dice.uniform(low, high))


def some(c, *sizes):
    """Some nodes, often with the leader of a hot key."""
    names = dice.sample(c.nodes(), min(dice.choice(sizes), 1 if MODE == "one" else len(c.nodes())))
    leader = dice.random() < 0.5 and c.locate(dice.choice(["{lock0}", "{lock1}"])).get("leader")
    return [leader, *names[1:]] if leader in c.nodes() and leader not in names else names


def crash(c, *sizes):
    names, power = some(c, *sizes or (1, 1, 2, 3, 5, 99)), dice.random() < 0.4
    note("power off" if power else "kill", *names)
    c.kill(*names)
    nap(0, dice.choice([0.3, 3, 7]))
    for name in names:
        if power:
            c.unmark(name)
        c.restart(name)


def graceful(c):
    name, how = some(c, 1)[0], dice.choice([signal.SIGINT, signal.SIGUSR1])
    note(how.name, name)
    c.gone.add(name)
    c.send(how, name)
    within(8, lambda: not c.running(name), 0.05)
    c.kill(name)
    nap(0, 2)
    c.restart(name)


def pause(c):
    names = some(c, 1, 1, 2, 3, 5)
    note("pause", *names)
    c.freeze(*names)
    nap(0.1, dice.choice([1, 3, 7]))
    c.wake(*names)


def cut(c):
    kind, names = dice.choice(["both", "in", "out"] + ["split", "links", "with gateway"] * (MODE != "one")), some(c, 1, 1, 2, 3)
    everyone = c.nodes() + c.gates
    if kind in ("split", "with gateway"):
        names = (some(c, 3, 4, 6) if kind == "split" else names) + [dice.choice(c.gates)]
    pairs = [(a, b) for a in names for b in everyone if b not in names]
    if kind == "links":
        pairs = [(a, b) for a in everyone for b in everyone if a < b and dice.random() < 0.25]
    note("cut " + kind, *names)
    c.cut((pairs if kind != "in" else []) + ([(b, a) for a, b in pairs] if kind != "out" else []))
    nap(0.2, dice.choice([1, 3, 7]))
    c.heal()


def flaky(c):
    """Some packets between the cluster's processes are lost, or reset their connections."""
    verdict, share = dice.choice([("drop", 30), ("drop", 150), ("reject with tcp reset", 3), ("reject with tcp reset", 30)])
    name = dice.choice([None, *c.gates, *some(c, 2)])
    note("flaky", verdict, f"{share / 10}%", name or "everywhere")
    for where in [f"ip saddr {c.ip[name]}", f"ip daddr {c.ip[name]}"] if name else [""]:
        system("nft", f"add rule ip t flaky {where} meta l4proto tcp numgen random mod 1000 < {share} {verdict}")
    dice.choice([lambda _: None, pause, plus_one])(c)
    nap(2, 5)
    system("nft", "flush chain ip t flaky")


def gateway(c):
    name, kind = dice.choice(c.gates), dice.choice(E("GATEWAY_FAULTS", "kill,term,pause,cut,cut in,cut out,cut and kill").split(","))
    note("gateway " + kind, name)
    if kind.startswith("cut"):
        c.cut(([(name, n) for n in c.nodes()] if kind != "cut in" else []) + ([(n, name) for n in c.nodes()] if kind != "cut out" else []))
        nap(0.2, 4)
    if kind == "pause":
        c.freeze(name)
        nap(0.2, 4)
        c.wake(name)
        note("gateway wakes", name)
    if kind == "term":
        c.gone.add(name)
        c.send(signal.SIGTERM, name)
        if not within(16, lambda: not c.running(name), 0.05):
            note("BROKEN P69", name, "still runs 16 s after SIGTERM")
    if kind.endswith(("kill", "term")):
        c.kill(name)
        c.gate(name)
        nap(0, 0.5)
    c.heal()


def disk(c):
    """Takes images of disks, or brings one or two nodes back on an image, or one on nothing."""
    if not c.settle():
        return
    imaged = [n for n in c.images if n in c.nodes()]
    kind = dice.choice(["old disk", "old disk", "image", "empty disk"] if imaged else ["image", "image", "image", "empty disk"])
    names = imaged[:dice.choice([1, 2])] if kind == "old disk" else some(c, 1) if kind == "empty disk" else [n for n in some(c, 2) if n not in imaged]
    note(kind, *names)
    c.kill(*names)
    for name in names:
        if kind == "image":
            c.images[name] = take_image(c.path(name), c.path(name + ".image"))
        else:
            if kind == "old disk":
                revert(c.path(name), c.images.pop(name))
            else:
                shutil.rmtree(c.path(name))
            if dice.random() < 0.5:
                c.unmark(name)
        c.restart(name)
    if kind != "image":
        dice.choice([pause, cut, cut, lambda c: crash(c, 1, 2, 99), lambda _: None])(c)
        nap(2, 3)
        c.settle()


def retire(c):
    """A node gets SIGTERM, and a new one comes."""
    if c.settle():
        name = some(c, 1)[0]
        pool = c.pool(name)
        note("SIGTERM", name)
        c.gone.add(name)
        c.send(signal.SIGTERM, name)
        note("new", c.add(pool))
        if not within(33, lambda: not c.running(name), 0.1):
            note("BROKEN P78", name, "still runs 33 s after SIGTERM")
        c.destroy(name)


def reclaim(c, pools=None, seconds=None, replace=True):
    """Takes away a pool, a zone, or a pool and one more machine, with notice or without."""
    if not c.settle():
        return
    first, also = c.pool(dice.choice(c.nodes())), dice.choice(["", "zone", "machine"]) if seconds is None else ""
    pools = pools or [first] + [p for p in range(POOLS) if also == "zone" and POOLS == 6 and p % 3 == first % 3]
    names = [n for n in c.nodes() if c.pool(n) in pools]
    names += [n for n in some(c, 1) if also == "machine" and n not in names]
    places, seconds = [c.pool(n) for n in names], dice.choice([0, 0, 4, 8]) if seconds is None else seconds
    note("notice", seconds, *names)
    deadline = int(time.time() + seconds + 1) if seconds else 0
    for name in names if seconds else []:
        notices[c.ip[name]] = deadline
    time.sleep(max(0, deadline - time.time()))
    c.destroy(*names)
    note("reclaimed", *names)
    if MODE != "notice" and replace:
        dice.choice([lambda _: None, gateway] + [plus_one] * (not also))(c)
    if replace:
        nap(0, 4)
        note("new", *[c.add(p) for p in places])
        nap(3, 4)
        c.settle()
    return places


def plus_one(c):
    name = some(c, 1)[0]
    note("kill", name)
    c.kill(name)
    nap(1, 4)
    c.restart(name)


def shrink(c):
    """The cell loses all but one machine of each pool in turn, or all but two pools with notice, and then grows again."""
    places = []
    if MODE == "park":
        places = reclaim(c, dice.sample(range(POOLS), POOLS - dice.choice([1, 2, 2])), 14, replace=False) or []
        note("parked")
        nap(3, 6)
        dice.choice([gateway, pause, plus_one])(c)
    else:
        for pool in range(POOLS):
            if c.settle():
                names = [n for n in c.nodes() if c.pool(n) == pool][1:]
                note("lost", *names)
                c.destroy(*names)
                places += [pool] * len(names)
                nap(2, 3)
        nap(6, 7)
        c.settle()
        for fault in dice.sample([pause, cut, gateway, crash, lambda c: crash(c, 99), lambda c: crash(c, 99)], 4):
            fault(c)
            nap(3, 6)
    note("new", *[c.add(p) for p in places])
    nap(4, 6)
    c.settle()


def overload(c):
    note("flood")
    c.tell("flood on")
    nap(2, 4)
    dice.choice([pause, plus_one, gateway, cut])(c)
    nap(1, 3)
    c.tell("flood off")
    note("flood ends")
    nap(2, 4)


def both(c):
    """A gateway fails while a shard does."""
    other = threading.Thread(target=lambda: (nap(0, 1), gateway(c)))
    other.start()
    dice.choice([pause, pause, crash])(c)
    other.join()


FAULTS = {
    "mixed": [crash, crash, graceful, pause, pause, cut, cut, gateway, gateway, both, both, disk, disk, reclaim, retire, overload, flaky], "flaky": [flaky],
    "nodes": [crash, graceful, pause], "cuts": [cut, cut, pause], "gateways": [gateway, both, both], "disks": [disk, disk, disk, reclaim, crash], "losses": [reclaim],
    "one": [crash, graceful, pause, cut, cut], "notice": [lambda c: reclaim(c, seconds=30), retire], "shrink": [shrink], "park": [shrink], "overload": [overload], "calm": [lambda c: None],
}


def idle(c, name):
    with socket.create_connection((c.ip[name], 6379), 9) as s:
        s.sendall(f"AUTH {PASSWORD}\r\nINFO\r\nQUIT\r\n".encode())
        info = dict(line.strip().split(":", 1) for line in s.makefile() if ":" in line)
    return int(info["mem_clients_normal"]) < 100_000 and info["connected_clients"] == "1"


def story():
    c = Cloud()
    say("mode", MODE, "seed", SEED)
    program = E("HISTORY_LOAD") or c.path("history_load")
    if not E("HISTORY_LOAD"):
        system("go", "build", "-o", program, os.path.join(HERE, "testdata", "history_load.go"))
    for i in range(int(E("NODES", 12))):
        c.add(i % POOLS)
    c.found(int(E("SHARDS", 16)), "--cells", E("CELLS", 1))
    for name in c.gates:
        c.gate(name)
    time.sleep(1.5)
    folder = E("RECORD") or c.path("record")
    os.makedirs(folder, exist_ok=True)
    load = subprocess.Popen([program, "-gateways", ",".join(c.ip[g] + ":6379" for g in c.gates), "-password", PASSWORD, "-out", folder + "/ops.jsonl",
                             "-scale", E("SCALE", "1"), "-flooders", E("FLOODERS", "48"),
                             *(["-patient"] if MODE in ("notice", "one", "calm") or E("PATIENT") else []), *(["-only", E("ONLY")] if E("ONLY") else [])],
                            stdin=subprocess.PIPE, text=True, env={**os.environ, "GOMAXPROCS": "3"})
    load.ends_by = signal.SIGKILL
    lib._processes.append(load)
    if E("HISTORY_GOCLIENT"):
        library = subprocess.Popen([E("HISTORY_GOCLIENT"), c.addresses(c.nodes()), c.path("secret")], stdin=subprocess.PIPE, stdout=open(c.path("go.jsonl"), "w"))
        library.ends_by = signal.SIGKILL
        lib._processes.append(library)
    c.tell = lambda line: print(line, file=load.stdin, flush=True)
    note("mode", MODE)
    end = time.monotonic() + LENGTH
    try:
        while time.monotonic() < end:
            nap(0.3, 2.5)
            dice.choice(FAULTS[MODE])(c)
            if MODE == "one":
                nap(1, 2)
                c.settle()
            for name in set(c.ended()) - c.gone:
                note("BROKEN crash", name, "ended by itself with", c.processes[name].returncode)
                c.gate(name) if name in c.gates else c.restart(name)
        note("faults end")
        c.settle()
        time.sleep(3)
        c.tell("stop")
        if E("HISTORY_GOCLIENT"):
            library.stdin.close()
        need(load.wait() == 0, "the load failed")
        if E("HISTORY_GOCLIENT"):
            need(library.wait() == 0, "the Go client's load failed")
            open(folder + "/ops.jsonl", "a").write(open(c.path("go.jsonl")).read())
        for name in c.gates:
            if not within(10, lambda: idle(c, name)):
                note("BROKEN P66", name, "holds memory or connections though its clients have left")
        note("peak MiB", c.peak_mb(), max(int(c._fact(g, "VmHWM")) // 1024 for g in c.gates))
    finally:
        json.dump(events, open(folder + "/events.json", "w"))
        for log in glob.glob(c.path("*.log")) + glob.glob(c.path("*.txt")):
            shutil.copy(log, folder)
    c.kill(*c.processes)
    broken = history_check.judge(folder)
    expect(not broken, "broken: " + ", ".join(broken))
    return "the record breaks no promise"


check(story, private=True)
