#!/usr/bin/env python3
"""Transfers and pipelines on 4 hot and 200 spread accounts come through four gateways while things fail.

    MODE      what happens, as a list: gateways (killed or frozen), storm (killed often), leaders, crash (of all nodes), wave, away, park, full, backups, upgrade (gateways,leaders,backups)
    SECONDS_  for how long (30)     GATEWAYS (4)     CELLS (1)

Right: every read sees whole transactions, an acknowledged write applied once and a refused one never, and one order explains all replies.
A dead gateway leaves a prefix of each pipeline, and no lock. Each backup restores to whole transactions. The control has no faults.
"""
import collections
import re

import lib
from ledgers import PIPELINES, Bank
from lib import *

MODES, SECONDS = [] if CONTROL else os.environ.get("MODE", "gateways,leaders,backups").split(","), int(os.environ.get("SECONDS_", 30))
NEW, OLD = lib._binary, shutil.which(os.environ.get("LAST_SPOTKV", ""))
SHARDS, GATEWAYS, CELLS = 96, int(os.environ.get("GATEWAYS", 4)), int(os.environ.get("CELLS", 1))


class Troubles:
    def __init__(self):
        self.fleet = Fleet("--term-notice", "15s") if "park" in MODES else Fleet()
        self.ports, self.numbers = [free_port() for _ in range(GATEWAYS)], iter(range(1, 1000))
        self.over, self.starting, self.killed_at, self.taken, self.failures = threading.Event(), threading.Lock(), [], [], []
        self.old_gateways, self.risen = (1, 3) if "upgrade" in MODES else (), "upgrade" not in MODES
        need(OLD or not self.old_gateways, "LAST_SPOTKV must name the last release")
        lib._binary = OLD if self.old_gateways else NEW
        self.add(7 * CELLS)
        self.fleet.found(SHARDS, "--cells", CELLS)
        lib._binary = NEW
        for g in range(GATEWAYS):
            self.gateway(g)
        need(within(30, lambda: format_of(Client(self.ports[0])) >= 3 if Client(self.ports[0])("PING") == "PONG" else False), "no gateway serves")

    def note(self, *words):
        say(f"{time.monotonic():.3f}", *words)

    def add(self, count):
        for _ in range(count):
            i = next(self.numbers)
            if "full" in MODES:
                os.mkdir(self.fleet.path(f"n{i}"))
                mount("-t", "tmpfs", "-o", "size=400m", "tmpfs", self.fleet.path(f"n{i}"))
            with self.starting:
                self.fleet.spot([i])

    def awake(self):
        with self.starting:
            return self.fleet.awake()

    def gateway(self, g):
        with self.starting:
            lib._binary = OLD if g in self.old_gateways else NEW
            self.fleet.start(f"g{g}", "gateway", "--listen", f"127.0.0.1:{self.ports[g]}", "--seed", self.fleet.addresses(self.fleet.awake()))
            lib._binary = NEW

    def replace(self, g):
        self.note("kill gateway", g)
        self.fleet.kill(f"g{g}")
        self.killed_at.append((g, time.monotonic()))
        self.gateway(g)

    def heal(self):
        self.fleet.seeds = self.fleet.addresses(self.awake())
        expect(within(70, lambda: self.fleet.healthy(seeds=self.fleet.seeds)), f"70 s after a fault, {self.fleet.health()}")

    def cell(self):
        machines = [m for m in self.fleet.status()["machines"] if m["name"] in self.awake()]
        return [m["name"] for m in machines if m["cell"] == machines[0]["cell"]]

    def expect_readable(self, when):
        keys, client = [a + "log" for bank in self.banks for a in bank.accounts], Client(self.ports[0])
        for key in keys:
            expect(not isinstance(reply := client.insist("LLEN", key, seconds=8), Err), f"while {when}, {key} stays unreadable: {reply}")

    def storm(self):
        while not self.over.wait(0.15):
            self.replace(random.randrange(1, GATEWAYS))

    def crash(self):
        self.note("kill all")
        self.fleet.kill(*(names := self.awake()), *[f"g{g}" for g in range(2)])
        for name in names:
            self.fleet.restart(name)
        for g in range(2):
            self.gateway(g)
        self.heal()
        self.over.wait(2)

    def harry(self, g):
        if random.random() < 0.5:
            self.note("freeze gateway", g, seconds := random.choice([0.3, 0.4, 0.5, 0.6, 0.8, 1, 1.2, 1.5, 2, 3, 0.5, 10]))
            self.fleet.send(signal.SIGSTOP, f"g{g}")
            self.over.wait(seconds)
            self.fleet.send(signal.SIGCONT, f"g{g}")
        else:
            self.replace(g)

    def leaders(self):
        name = self.fleet.locate(f"hot{random.randrange(4)}").get("leader")
        if name not in self.awake():
            return
        if random.random() < 0.5:
            self.note("kill", name)
            self.fleet.kill(name)
            time.sleep(random.random())
            self.fleet.restart(name)
        else:
            self.note("pause", name)
            self.fleet.freeze(name)
            time.sleep(random.uniform(0.2, 3))
            self.fleet.wake(name)
        self.heal()

    def wave(self):
        for which, count in (signal.SIGTERM, 3), (signal.SIGKILL, 2):
            self.heal()
            self.note(which.name, names := random.sample(self.awake(), count))
            self.fleet.send(which, *names)
            self.add(count)
            need(within(40, lambda: not any(map(self.fleet.running, names))), "nodes outlived their notice")

    def away(self):
        self.note("pause", names := self.fleet.voters(f"hot{random.randrange(4)}")[:3])
        self.fleet.freeze(*names)
        self.replace(0)
        time.sleep(random.uniform(1, 6))
        self.note("wake")
        self.fleet.wake(*names)
        self.heal()
        self.over.wait(3)

    def park(self):
        self.note("notice", names := random.sample(self.cell(), len(self.cell()) - 2))
        self.fleet.send(signal.SIGTERM, *names)
        need(within(40, lambda: not any(map(self.fleet.running, names))), "nodes outlived their notice")
        time.sleep(4)
        self.note(self.fleet.status().get("shards"))
        self.expect_readable("parked")
        self.fleet.seeds = self.fleet.addresses(self.awake())
        self.add(len(names))
        self.heal()

    def full(self):
        self.note("fill", names := random.sample(list(self.fleet.address), random.choice([2, 4, 7])))
        for name in names:
            with open(self.fleet.path(f"{name}/filler"), "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(filler.name).free - random.choice([4, 12, 24]) * 2**20)
        time.sleep(6)
        self.expect_readable("disks are full")
        self.note("free")
        for name in names:
            os.remove(self.fleet.path(f"{name}/filler"))
        self.over.wait(4)

    def backups(self):
        began = time.monotonic()
        done = subprocess.run([NEW, "backup", "--seed", self.fleet.addresses(self.awake()), "--to", to := self.fleet.path(f"backup{began}")],
                              capture_output=True, text=True, env=self.fleet.environment)
        self.note(f"backup of {began:.3f}", done.stderr[-200:] if done.returncode else "taken")
        self.taken += [] if done.returncode else [(began, to)]

    def upgrade(self):
        for name in self.awake():
            self.note("upgrade", name)
            self.fleet.send(signal.SIGUSR1, name)
            self.fleet.processes[name].wait(30)
            with self.starting:
                self.fleet.restart(name)
            self.heal()
        for g in set(range(GATEWAYS)) - set(self.old_gateways):
            expect(within(60, lambda: format_of(Client(self.ports[g])) >= 8), "the format did not rise")
        self.note("the format rose")
        self.risen = True
        time.sleep(15)
        self.over.set()

    def repeat(self, fault):
        try:
            while not self.over.wait(random.uniform(0.5, 2.5)):
                fault()
        except BaseException as e:
            self.failures.append(e)
            self.over.set()


def story():
    troubles = Troubles()
    fleet, through = troubles.fleet, (troubles.ports, lambda g: troubles.risen and g not in troubles.old_gateways)
    banks = [Bank("hot", 4, *through), Bank("spread", 200, *through), Bank("pipelines", 120, *through, PIPELINES)]
    troubles.banks = banks
    for bank in banks:
        bank.open(Client(troubles.ports[0]))
    faults = [getattr(troubles, mode) for mode in MODES if mode != "gateways"]
    faults += [lambda g=g: troubles.harry(g) for g in (1, 2, 3) if "gateways" in MODES]
    threads = [threading.Thread(target=troubles.repeat, args=(fault,), daemon=True) for fault in faults]
    for t in threads:
        t.start()
    troubles.over.wait(None if troubles.old_gateways else SECONDS)
    troubles.over.set()
    for t in threads:
        t.join()
    for bank in banks:
        bank.done.set()
    fleet.kill(*[f"g{g}" for g in range(GATEWAYS) if MODES])
    for bank in banks:
        bank.close()
        seconds = collections.Counter((int(op.ended), bool(op.error)) for op in bank.ops if op.gateway == 0 and op.kind not in ("raises", "watch"))
        say(bank.name, "answered/failed at gateway 0:", *[f"{s % 1000}:{seconds[s, False]}/{seconds[s, True]}" for s in sorted({s for s, _ in seconds})])
        say(collections.Counter(re.sub(r"\d+", "N", op.error)[:90] for op in bank.ops if op.error and op.gateway == 0))
    for failure in troubles.failures:
        raise failure
    troubles.heal()
    client = fleet.gateway()
    books = [bank.books(client) for bank in banks]
    findings = [bank.judge(logs, [] if {"park", "full"} & set(MODES) else troubles.killed_at) for bank, logs in zip(banks, books)]
    fleet.kill(*fleet.awake())
    if troubles.taken:
        target, _ = small_cluster(2, nodes=5)
        client = target.gateway("--allow-flush")
    for began, place in troubles.taken:
        need(client.insist("FLUSHALL") == "OK", "the target cannot be emptied")
        expect((done := target.command("restore", "--from", place)).returncode == 0, f"a restore failed: {done.stderr}")
        for bank, logs in zip(banks, books):
            try:
                bank.judge_backup(bank.books(client), logs, began)
            except Wrong as e:
                raise Wrong(f"in the backup of {began:.3f}, {e}")
    return "; ".join(findings) + f"; {len(troubles.taken)} backups restored"


check(story, private="full" in MODES)
