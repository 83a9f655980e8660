#!/usr/bin/env python3
"""Writers of every type run while the shipper's clock is wrong, all nodes' clocks are stepped, and the feed's place is unmounted, moved and reverted.
The cluster then starts from snapshots. A scheduled job applies the lines to Valkey, and a second region follows.

Right: after each step Valkey has the cluster's keys, and each confirmed state has exactly one line. Only after the last two may the job fail, and
a new one then gets every key, at later positions. `restore --until` gives each step's moment, and a planned cut-over gives every key and lifetime.
"""
import lib
import skew
from feeds import *

lib.TIME_LIMIT = 500


def story():
    east = skew.Clocks()
    nodes = east.spot(range(1, 6))
    east.found(4)
    west, _ = small_cluster(3, nodes=5)
    volume, point = east.path("volume"), east.path("mnt")
    os.mkdir(volume), os.mkdir(point)
    mount("--bind", volume, point)
    client, feed, moments = east.gateway(), Feed(east, "mnt/first"), {}

    def start_tools():
        feed.ship()
        feed.await_base()
        west.start("follower", "import", "--seed", west.seeds, "--follow", feed.place)

    def without_tools(do):
        east.kill("shipper")
        west.kill("follower")
        do()
        start_tools()

    def step_clocks(seconds, *names):
        for by in 3600, -3600, 0:
            east.clocks(by, *names)
            time.sleep(seconds)

    def unmount():
        system("umount", "--lazy", point)
        time.sleep(8)
        mount("--bind", volume, point)

    def move():
        os.rename(feed.place, east.path("mnt/second"))
        feed.place = east.path("mnt/second")

    def revert():
        time.sleep(3)  # so that the copy has the last moment
        shutil.copytree(feed.place, feed.place + ".copy", ignore=shutil.ignore_patterns(".partial-*"))
        time.sleep(6)
        need(consumer.catch_up().returncode == 0, "the job failed before the place went back")
        without_tools(lambda: (shutil.rmtree(feed.place), os.rename(feed.place + ".copy", feed.place)))

    def snapshots():
        east.freeze(*nodes)
        for name in nodes:
            system("cp", "-a", "--sparse=always", east.path(name), east.path(name + ".snapshot"))
        east.wake(*nodes)
        time.sleep(4)
        east.kill(*nodes)
        for name in nodes:
            shutil.rmtree(east.path(name))
            os.rename(east.path(name + ".snapshot"), east.path(name))
            east.node(name, *east.place[name], "--trust-copy", at=east.address[name])
        need(within(60, east.healthy), east.health())

    def reload():
        """Returns a new consumer, once the shipper has taken a base since the gap."""
        for _ in range(20):
            fresh = Consumer(feed)
            if fresh.catch_up().returncode == 0:
                return fresh
        raise Wrong(f"no base makes up for the gap: {log_of(east, 'shipper')[-300:]}")

    start_tools()
    writers, consumer = Writers(client.port), Consumer(feed)
    need(consumer.catch_up().returncode == 0, "the first job failed")
    whole = {"the shipper's clock": lambda: step_clocks(2, "shipper"), "all clocks": lambda: step_clocks(14, *nodes), "unmounted": unmount, "moved": lambda: without_tools(move)}
    for name, step in (whole | {"reverted": revert, "snapshots": snapshots, "calm": lambda: None}).items():
        first_state = len(writers.states)
        with writers:
            step()
            time.sleep(3)
        time.sleep(0.1)
        if name == "snapshots":
            client = east.gateway()
            writers.port = client.port
        wanted, done = contents(client), consumer.catch_up()
        if done.returncode != 0 and name in ("reverted", "snapshots"):
            before, consumer = consumer.position, reload()
            expect(consumer.position > before, f"after {name}, positions fell from {before} to {consumer.position}")
        else:
            expect(done.returncode == 0, f"after {name}, `changes` said {done.stderr[-300:]}")
            counts = collections.Counter(consumer.states[state] for state in writers.states[first_state:])
            expect(set(counts) == {1}, f"after {name}, so many confirmed writes have so many lines: {[(writes, lines) for lines, writes in counts.items()]}")
        expect_same(wanted, contents(consumer.valkey), f"after {name}, the consumer's copy")
        moments[name] = date(), wanted
        say(name, len(wanted), "keys,", consumer.lines, "lines; the job exited with", done.returncode)

    lifetimes = {key: client("PEXPIRETIME", key) for db, key in wanted if db == 0}
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    expect((done := west.spotkv("import", "--seed", west.seeds, "--follow", feed.place, "--cut-over")).returncode == 0, done.stderr)
    reader = west.gateway("--allow-flush")
    expect_same(wanted, contents(reader), "the second region")
    worst = max(abs(reader("PEXPIRETIME", key) - end) for key, end in lifetimes.items())
    expect(worst <= 1000, f"a lifetime differs by {worst} ms in the second region")
    for name, (time_of, wanted) in moments.items():
        need(reader.insist("FLUSHALL") == "OK", "cannot flush")
        done = feed.restore(west, "--until", time_of)
        expect(done.returncode == 0, f"the restore to the moment after {name} said {done.stderr[-300:]}")
        expect_same(wanted, contents(reader), f"the restore to the moment after {name}")
    return f"the consumer, the second region and {len(moments)} restores had every key"


check(story, private=True)
