#!/usr/bin/env python3
"""Two clusters cut over to each other in turn, under writers of every type, transfers and deep pipelines, while shards split.
Gateways freeze during each cut-over, and its commands, the shippers, the followers and nodes are killed at random moments.

    TURNS  a list of planned, lost, gap (the feed is ended and begun again first) and recover (the follower loses a shard first)

Right: after a planned cut-over both have the same keys. After a lost region the second has whole transactions, and every write from
before the time that it names, and `lost` has exactly the rest.
"""
import re

import lib
from feeds import *

lib.TIME_LIMIT = 600
TURNS, ACCOUNTS = os.environ.get("TURNS", "planned,lost,gap").split(","), [f"account:{i}" for i in range(12)]


class Region:
    def __init__(self, shards):
        self.fleet, self.numbers = Fleet(), iter(range(1000))
        self.fleet.spot([next(self.numbers) for _ in range(6)])
        self.fleet.found(shards, "--split-mb", 1)
        self.client, self.ports = self.fleet.gateway(), [free_port() for _ in range(3)]
        for port in self.ports:
            self.fleet.start(f"g{port}", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", self.seeds())

    def seeds(self):
        return self.fleet.addresses(self.fleet.awake())

    def finish(self, *words):
        """Kills a command a few times, and then runs it to its end. Returns what it printed."""
        for _ in range(random.randrange(3)):
            self.fleet.spotkv(*words, "--seed", self.seeds(), seconds=random.uniform(0, random.choice([0.2, 2])))
        began, done = time.monotonic(), self.fleet.spotkv(*words, "--seed", self.seeds(), seconds=90)
        say(f"{words[0]} took {time.monotonic() - began:.1f} s: {done.stdout[-400:]}")
        expect(done.returncode == 0, f"{words} said {done.stderr[-400:]}")
        return done.stdout

    def twitch(self, over):
        while not over.is_set():
            name = random.choice([f"g{port}" for port in self.ports] * 2 + self.fleet.awake())
            self.fleet.send(signal.SIGSTOP, name)
            time.sleep(random.uniform(0, random.choice([0.05, 0.5, 3] if name[0] == "g" else [0.3])))
            self.fleet.send(signal.SIGCONT, name)


def transfer():
    (a, b), name = random.sample(ACCOUNTS, 2), uuid.uuid4().hex[:12]
    return "EVAL", "redis.call('DECRBY', KEYS[1], 7) redis.call('INCRBY', KEYS[2], 7) redis.call('SET', KEYS[3], 1) return ARGV[1]", 3, a, b, f"done:{name}", name


def pipelines(port, over):
    client = Client(port)
    while not over.wait(0.03):
        client.pipeline([("INCR", f"counter:{random.randrange(30)}") for _ in range(random.randrange(1, 40))])


def turn(number, kind, first, second):
    feed, over = Feed(first.fleet, f"feed{number}"), threading.Event()
    second.fleet.environment.update(first.fleet.environment)
    follow = lambda name: second.fleet.start(name, "import", "--seed", second.seeds(), "--follow", feed.place, *feed.s3)
    loads = [Load(port, [transfer] * 2, pause=0.02) for port in first.ports]
    helpers = [threading.Thread(target=pipelines, args=(port, over), daemon=True) for port in first.ports]
    helpers += [threading.Thread(target=region.twitch, args=(over,), daemon=True) for region in (first, first, second)]
    with Writers(first.ports[0], 2), loads[0], loads[1], loads[2], Load(first.ports[1], [rare_write] * 2 * (kind != "lost"), pause=0.003):
        for helper in helpers:
            helper.start()
        feed.ship()
        feed.await_base()
        feed.ship(name="spare shipper")
        follow("follower")
        time.sleep(random.uniform(0.2, 4))
        second.fleet.kill("follower")
        follow("follower")
        follow("spare follower")
        need(within(60, lambda: "lag" in log_of(second.fleet, "follower") + log_of(second.fleet, "spare follower")), log_of(second.fleet, "follower")[-300:])
        if kind == "gap":
            first.fleet.freeze("shipper", "spare shipper")
            need(first.fleet.command("backup", "--unfollow").returncode == 0, "--unfollow failed")
            time.sleep(2)
            first.fleet.wake("shipper", "spare shipper")
            time.sleep(3)
            feed.await_base()
        if kind == "recover":
            second.fleet.kill(*(doomed := second.fleet.voters(random.choice(ACCOUNTS))[:random.choice([3, 5])]))
            second.fleet.seeds = second.seeds()
            second.fleet.spot([next(second.numbers) for _ in doomed])
            time.sleep(5)
            need((done := second.fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        if kind == "lost":
            first.fleet.freeze("shipper", "spare shipper")
            time.sleep(2)
        else:
            first.finish("backup", "--to", feed.place, *feed.s3, "--cut-over")
        said = second.finish("import", "--follow", feed.place, *feed.s3, "--cut-over", *["--accept-data-loss"] * (kind == "lost"))
        first.fleet.wake("shipper", "spare shipper")
        ended = [(first, "shipper"), (first, "spare shipper"), (second, "follower"), (second, "spare follower")]
        for region, name in ended:
            expect(within(60, lambda: not region.fleet.running(name)), f"the {name} did not exit: {log_of(region.fleet, name)[-300:]}")
            expect(region.fleet.processes[name].returncode == 0, f"the {name} failed: {log_of(region.fleet, name)[-400:]}")
            os.remove(region.fleet.path(name + ".log"))
        over.set()
    for helper in helpers:
        helper.join()
    time.sleep(2)
    expect(str(first.client("SET", "late", 1)).startswith("READONLY"), "the first cluster still takes writes")
    expect(sum(int(n or 0) for n in second.client.insist("MGET", *ACCOUNTS)) == 0, "the second cluster has half of a transfer")
    has, until = contents(second.client), float("inf")
    if kind == "lost":
        until = datetime.datetime.fromisoformat(re.search(r"before (\S+)Z", said)[1] + "+00:00").timestamp() - time.time() + time.monotonic()
    saved = [reply for load in loads for began, took, reply in load.calls if not isinstance(reply, Err) and began + took < until]
    missing = [name for name in saved if (0, b"done:" + name) not in has]
    expect(not missing, f"{len(missing)} of {len(saved)} acknowledged transfers are missing")
    if kind == "lost":
        feed.place += "/lost"
        consumer = Consumer(feed)
        consumer.valkey = second.client
        expect((done := consumer.catch_up()).returncode == 0, f"`changes` said {done.stderr[-300:]}")
        say(consumer.lines, "lines were left out")
    old = retired_keys(first.fleet)
    expect_same(contents(old) | details(old), contents(second.client) | details(second.client), f"after turn {number} ({kind}), the second cluster")
    say(f"turn {number} ({kind}): {len(has)} keys, {len(saved)} transfers, {second.fleet.health()}")


def story():
    regions = [Region(3), Region(8)]
    save(regions[0].client, {f"large:{i}": os.urandom(20000).hex() for i in range(100)})
    for number, kind in enumerate(TURNS):
        turn(number, kind, *regions)
        regions.reverse()
    return f"{len(TURNS)} cut-overs lost nothing that they did not name"


check(story, private=True)
