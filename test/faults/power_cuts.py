#!/usr/bin/env python3
"""Real power cuts: every node's disk drops all, or a random part, of what was not synced.

Each node runs on a powerfs (powerfs.go, beside this file) in a private mount namespace, with a private /dev/shm. Writers keep
checkpoints and merges going, and nodes that were away fetch snapshots. Round after round, the power of a majority or of all fails:
at once, or each in a chosen file operation, and sometimes again while the nodes start or stop. A cut kills the process, drops
unsynced data and names, and erases the node's mark. Then a backup and an export each lose their disk's power just after exit 0.

Right: every confirmed write is there and no refused one, the shards come back by themselves, no node finds its data damaged
or old, the backup restores every write, and the export is unchanged.

  control   the same kills, but the disks keep everything
  upgrade   begins on the release that OLD_SPOTKV names, and cuts the power all through the migration
  gone      ends with a cut of all from which one machine never returns, so that its shards wait until `recover` is run
  founding  cuts the power as soon as `init` has exited 0, and not once the shards are healthy
  lying     the nodes' disks ignore syncs just before a cut; must exit 1, which shows that a loss is noticed
  lying-backup, lying-export   the same for those disks

It needs /dev/fuse, user namespaces, and `go` with github.com/hanwen/go-fuse/v2 (or POWERFS, naming the built helper).
SEED repeats the choices, and CUT_SECONDS (110) is how long the cuts go on.
"""
import collections
import glob
import hashlib
import re

import lib
from lib import *

MODE = "".join(sys.argv[1:])
SEED = int(os.environ.get("SEED") or random.randrange(10**9))
CUT_SECONDS = int(os.environ.get("CUT_SECONDS", 110))
lib.TIME_LIMIT = CUT_SECONDS + 115
dice, tally = random.Random(SEED), collections.Counter()
NOISE = random.Random(1).randbytes(1 << 20)

WHILE_SERVING = [r"sync \d+.seg", r"write \d+.seg", r"synced \d+.seg", r"create \d+.seg", r"remove \d+.seg", "sync log", "write MANIFEST", "sync MANIFEST",
                 "synced MANIFEST", r"create \d+.tables", r"write \d+.tables", r"sync \d+.tables", r"remove \d+.tables", "sync tables", "synced tables"]
WHILE_FETCHING = ["write .*tables direct", "sync .*tables direct", "synced .*tables direct", "sync tables", "write MANIFEST", "synced MANIFEST"]
ALARMS = re.compile("set the data aside|part of the log is missing|a replica is damaged|this disk is old|panic|spotkv: error")


def build_helper():
    """Runs before the check loses its network."""
    if os.environ.get("POWERFS"):
        return
    place = tempfile.mkdtemp(prefix="powerfs-")
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "testdata", "powerfs.go"), place)
    try:
        for words in "mod init powerfs", "get github.com/hanwen/go-fuse/v2/fuse@v2.12.1", "build -o powerfs powerfs.go":
            subprocess.run(["go", *words.split()], cwd=place, check=True, capture_output=True)
    except (OSError, subprocess.CalledProcessError) as e:
        shutil.rmtree(place)
        say(f"SET-UP FAILED: powerfs.go does not build: {e}")
        sys.exit(2)
    os.environ.update(POWERFS=os.path.join(place, "powerfs"), POWERFS_BUILT_IN=place)


def take_helper(fleet):
    """Has the helper deleted with the check's other files."""
    if place := os.environ.get("POWERFS_BUILT_IN"):
        os.environ["POWERFS"] = shutil.move(os.environ["POWERFS"], fleet.dir)
        shutil.rmtree(place)


class Disk:
    def __init__(self, point):
        os.makedirs(point)
        self.point = point
        self.process = subprocess.Popen([os.environ["POWERFS"], point, str(dice.randrange(10**9))], stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE, text=True, env={"GOMAXPROCS": "4"})
        self.process.ends_by = signal.SIGKILL
        lib._processes.append(self.process)
        lib._mounts.append(point)
        need(self.process.stdout.readline() == "ready\n", "FUSE cannot be mounted here")

    def __call__(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        need(reply := self.process.stdout.readline().strip(), "powerfs ended")
        return reply

    def come_back(self, share):
        """Ends a power cut, in which each unsynced piece had that chance to last."""
        tally["cut in " + re.sub(r"\d+", "N", self("off")[4:])] += 1
        pieces, names = map(int, self("on", 1 if CONTROL else share).split())
        tally.update({"disks cut": 1, "disks that lost something": bool(pieces + names), "pieces of writes lost": pieces, "changes of names lost": names})


class PoweredFleet(Fleet):
    def __init__(self, *flags, **options):
        super().__init__(*flags, **options)
        self.disks, self.draining = {}, None

    def path(self, name):
        return os.path.join(self.disks[name].point, "data") if name in self.disks else super().path(name)

    def node(self, name, *words, **options):
        if name not in self.disks:
            self.disks[name] = Disk(self.path("disk-" + name))
        super().node(name, *words, **options)
        self.disks[name]("owner", self.processes[name].pid)
        return name

    def cut(self, names):
        """The power fails where it has not yet, and returns. The nodes stay stopped."""
        for name in names:
            if not self.running(name):
                self.disks[name]("owner", 0)
            self.disks[name]("off")
        self.kill(*names)
        for name in names:
            self.disks[name].come_back(0 if MODE == "lying" else dice.choice([0, 0, 0.3, 0.5, 0.7, 0.95]))
            self.disks[name]("lie", 0)
            for mark in glob.glob("/dev/shm/*/*"):
                if self.path(name).encode() in content(mark):
                    os.remove(mark)
                    tally["marks erased"] += 1

    def crash(self, names):
        """Only the processes die. What they left unsynced is still at risk in the next cut."""
        for name in names:
            self.disks[name]("off")
        self.kill(*names)
        for name in names:
            self.disks[name]("resume")

    def cut_while_starting(self, names, most_calls):
        for name in names:
            self.disks[name]("arm", dice.randint(1, most_calls), ".")
            self.restart(name)
        self.await_failure(names, 2.5)
        self.cut(names)
        tally["cuts during a start"] += 1

    def await_failure(self, names, seconds, how_many=all):
        within(seconds, lambda: how_many(self.disks[name]("state") != "on" for name in names), pause=0.002)

    def alarms(self):
        return [f"{name}: {line}" for name in self.disks for line in content(self.path(name + ".log")).decode().splitlines() if ALARMS.search(line)]


def content(path):
    try:
        with open(path, "rb") as f:
            return f.read()
    except FileNotFoundError:
        return b""


def payload(key, version):
    shape = random.Random(f"{key} {version}")
    size, start = shape.choice([30, 30, 300, 3000, 3000, 9000, 30000, 200000 if shape.random() < 0.1 else 10]), shape.randrange(1 << 19)
    return b"%s %d " % (key.encode(), version) + NOISE[start:start + size]


class Writers:
    """Each write replaces a hash's body and adds a field of its own, so no later write can hide its loss."""

    def __init__(self, port, count=6, keys_each=250):
        self.keys = [[f"w{w}-{k}" for k in range(keys_each)] for w in range(count)]
        self.sent, self.confirmed, self.refused = collections.Counter(), collections.defaultdict(set), collections.defaultdict(set)
        self.port, self.threads = port, []

    def start(self):
        self.done = threading.Event()
        self.threads = [threading.Thread(target=self._write, args=(keys, self.done), daemon=True) for keys in self.keys]
        for t in self.threads:
            t.start()

    def stop(self):
        self.done.set()
        for t in self.threads:
            t.join()

    def _write(self, keys, done):
        client = Client(self.port)
        while not done.is_set():
            batch = random.sample(keys, random.choice([1, 4, 12]))
            self.sent.update(batch)
            replies = client.pipeline([("HSET", k, "body", payload(k, self.sent[k]), self.sent[k], "") for k in batch])
            for k, reply in zip(batch, replies):
                if not isinstance(reply, Err):
                    self.confirmed[k].add(self.sent[k])
                elif reply.startswith("NOTAPPLIED"):
                    self.refused[k].add(self.sent[k])
            done.wait(0.1 if any(isinstance(r, Err) for r in replies) else 0.005)

    def verify(self, client, when, seconds=90):
        left, end, wrong = [k for keys in self.keys for k in keys], time.monotonic() + seconds, []
        while left:
            batch, left = left[:100], left[100:]
            for key, reply in zip(batch, client.pipeline([("HGETALL", k) for k in batch])):
                if isinstance(reply, Err):
                    expect(time.monotonic() < end, f"{seconds} s {when}, {key} cannot be read: {reply}")
                    left.append(key)
                    continue
                fields = dict(zip(reply[::2], reply[1::2]))
                body, found = fields.pop(b"body", None), {int(f) for f in fields}
                if missing := self.confirmed[key] - found:
                    wrong.append(f"{key} lacks confirmed write {min(missing)}")
                elif found & self.refused[key]:
                    wrong.append(f"{key} has a write that got NOTAPPLIED")
                elif body != (payload(key, max(found)) if found else None):
                    wrong.append(f"{key} has the wrong body")
                self.confirmed[key] |= found  # what was read must stay
        expect(not wrong, f"{when}, {len(wrong)} keys are wrong: {''.join(wrong[:1])}")


def one_round(fleet, writers, client):
    everyone = list(fleet.disks)
    writers.start()
    time.sleep(dice.uniform(0.3, 2))
    patterns, moves = WHILE_SERVING, dice.random()
    if MODE == "lying":
        for disk in fleet.disks.values():
            disk("lie", 1)
        time.sleep(0.3)
    elif moves < 0.25:  # a node is away for a while, and the cut comes as it catches up
        away = dice.choice(everyone)
        fleet.cut([away])
        time.sleep(dice.uniform(2, 7))
        fleet.restart(away)
        time.sleep(dice.uniform(0.1, 1.5))
        tally["rounds with a node catching up"] += 1
    elif moves < 0.7 and len(everyone) > 5:  # the cut comes as replicas move
        if fleet.draining:
            fleet.command("drain", "--cancel", fleet.draining)
        fleet.draining = dice.choice([name for name in everyone if name != fleet.draining])
        fleet.command("drain", "--timeout", f"{dice.randint(50, 600)}ms", fleet.draining)
        patterns = WHILE_FETCHING
        tally["rounds with a drain"] += 1
    victims = everyone if MODE == "lying" or dice.random() < 0.6 else dice.sample(everyone, dice.randrange(len(everyone) // 2 + 1, len(everyone)))
    way = "at once" if MODE == "lying" else dice.choice(["at once", "with the first", "with the first", "one by one", "one by one", "while stopping", "after a crash"])
    if way == "while stopping":
        fleet.send(dice.choice([signal.SIGUSR1, signal.SIGUSR1, signal.SIGTERM]), *victims)
        for name in victims:
            fleet.disks[name]("arm", dice.randint(1, 4), "(write|sync|synced) MANIFEST")
        within(2, lambda: not any(map(fleet.running, victims)), pause=0.002)
    elif way != "at once":
        pattern = dice.choice(patterns)
        for name in victims:
            fleet.disks[name]("arm", dice.randint(1, 3), pattern)
        fleet.await_failure(victims, 1.5, any if way == "with the first" else all)
    if way == "after a crash":
        fleet.crash(victims)
        fleet.cut_while_starting(victims, dice.choice([15, 40, 120]))
    else:
        fleet.cut(victims)
    while MODE != "lying" and dice.random() < 0.4:  # the power fails again, in the start or in the first elections
        fleet.cut_while_starting(victims, dice.choice([15, 40, 120]))
    for name in victims:
        fleet.restart(name)
    tally["rounds, all" if victims is everyone else "rounds, a majority"] += 1
    began = time.monotonic()
    writers.stop()
    writers.verify(client, f"after a cut of {len(victims)} nodes {way}")
    say(f"{len(victims)} nodes {way}: all read after {time.monotonic() - began:.1f} s")
    expect(not (alarms := fleet.alarms()), "after a mere power cut, " + "".join(alarms[:1]))
    need(not fleet.ended(), f"{fleet.ended()} ended")


def lose_one(fleet, writers, client):
    names = dice.sample(list(fleet.disks), len(fleet.disks))
    need(within(30, fleet.healthy), "the cluster did not get healthy")
    writers.start()
    time.sleep(2)
    fleet.cut(names)
    for name in names[1:]:
        fleet.restart(name)
    writers.stop()
    expect(within(30, lambda: "spotkv recover" in fleet.command("status").stdout, pause=1), f"the status does not call for a recovery: {fleet.health()}")
    done = fleet.command("recover", "--all-silent", "--accept-data-loss")
    expect(done.returncode == 0, f"recover failed: {done.stdout[-300:]} {done.stderr}")
    writers.verify(client, "after a cut of all and the loss of one", 100)


def backup_and_export(fleet, writers):
    disk = Disk(fleet.path("disk-backups"))
    for i, share in enumerate([0, 0.5]):
        disk("lie", int(MODE == "lying-backup"))
        place = os.path.join(disk.point, f"new{i}", "nested", "backup")
        need((done := fleet.command("backup", "--to", place, "--rate-mb", 0)).returncode == 0, f"backup failed: {done.stderr}")
        disk.come_back(share)
        done = fleet.spotkv("restore", "--from", place, "--verify-only")
        expect(done.returncode == 0, f"a backup exited 0, and after a power cut: {done.stderr}")

        disk("lie", int(MODE == "lying-export"))
        file = os.path.join(disk.point, f"other{i}", "nested", "export.rdb")
        need((done := fleet.command("export", "--to", file, "--rate-mb", 0)).returncode == 0, f"export failed: {done.stderr}")
        before = hashlib.sha256(content(file)).digest()
        disk.come_back(share)
        expect(hashlib.sha256(content(file)).digest() == before, "an export exited 0, and after a power cut it is missing or changed")
    fleet.kill(*fleet.processes)
    for command, source in ("restore", place), ("import", file):
        fresh, client = small_cluster(4)
        with fresh:
            expect((done := fresh.command(command, "--from", source)).returncode == 0, f"{command} fails after a power cut: {done.stderr}")
            writers.verify(client, f"after {command}", 10)


def found(fleet):
    """The power fails in the very first starts, and again once the cluster is founded."""
    names = fleet.spot(range(1, dice.choice([5, 7, 8]) + 1))
    time.sleep(dice.uniform(0.02, 0.15))
    fleet.cut(names)
    fleet.seeds = ""
    for name in names:
        fleet.restart(name)
    done = fleet.spotkv("init", "--seed", fleet.seeds, "--shards", dice.choice([4, 16]), "--machines", len(names))
    need(done.returncode == 0, f"init failed: {done.stderr}")
    need(MODE == "founding" or within(40, fleet.healthy), "the new cluster did not get healthy")
    fleet.cut(names)
    fleet.seeds = fleet.addresses(names)
    for name in names:
        fleet.restart(name)
    expect(within(80, fleet.healthy), f"init exited 0, and 80 s after a power cut {fleet.health()}")
    client = fleet.gateway()
    return client, Writers(client.port)


def upgrade(fleet):
    """An earlier release loses its power under writes, and this one again and again as it takes over the disks."""
    newest, lib._binary = lib._binary, shutil.which(os.environ.get("OLD_SPOTKV", ""))
    need(lib._binary, "OLD_SPOTKV must name an earlier release")
    names = fleet.spot(range(1, 7))
    fleet.found(16)
    fleet.seeds = fleet.addresses(names)
    writers = Writers(fleet.gateway().port)
    writers.start()
    time.sleep(8)
    fleet.crash(names) if dice.random() < 0.5 else fleet.cut(names)
    fleet.kill("gateway")
    writers.stop()
    lib._binary = newest
    for _ in range(12):
        fleet.cut_while_starting(names, dice.choice([10, 30, 60]))
    for name in names:
        fleet.restart(name)
    client = fleet.gateway()
    writers.port = client.port
    writers.verify(client, "after the upgrade")
    expect(not (alarms := fleet.alarms()), "in the upgrade, " + "".join(alarms[:1]))
    return client, writers


def story():
    say("seed", SEED)
    mount("-t", "tmpfs", "tmpfs", "/dev/shm")
    fleet = PoweredFleet(memory_mb=64)
    take_helper(fleet)
    client, writers = upgrade(fleet) if MODE == "upgrade" else found(fleet)
    end = time.monotonic() + (1 if MODE in ("gone", "founding", "lying-backup", "lying-export") else CUT_SECONDS)
    try:
        while time.monotonic() < end:
            one_round(fleet, writers, client)
        if MODE == "gone":
            lose_one(fleet, writers, client)
        backup_and_export(fleet, writers)
    finally:
        tally["confirmed writes"] = sum(map(len, list(writers.confirmed.values())))
        for what, calls in ("large snapshots received", "synced .*tables direct"), ("table files made", "create .*tables"), ("manifest edits", "synced MANIFEST$"):
            tally[what] = sum(int(disk("count", calls)) for disk in fleet.disks.values())
        say(json.dumps(tally, sort_keys=True))
    return f"{tally['confirmed writes']} confirmed writes, two backups and two exports outlasted {tally['disks cut']} cuts of a disk's power"


if __name__ == "__main__":
    build_helper()
    check(story, private=True)
