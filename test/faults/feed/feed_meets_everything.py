#!/usr/bin/env python3
"""Writers of every type run while shards split, a cell is added, shippers are killed and frozen, nodes die, and the keys are flushed and restored.
A scheduled job applies the lines to Valkey.

Right: after each step Valkey has the cluster's keys, with no gap, each confirmed state has exactly one line, and `restore --until` gives each of those moments in an empty cluster, as `--undo` does in place.
"""
import fnmatch

import lib
from feeds import *

lib.TIME_LIMIT = 400


def story():
    fleet = Fleet()
    fleet.spot(range(6))
    fleet.found(4, "--split-mb", 1, "--cell-machines", 6)
    client, feed, moments = fleet.gateway("--allow-flush"), Feed(fleet), {}
    writers = Writers(client.port)
    with writers:
        time.sleep(2)
        feed.ship("--every", "20s")
        feed.await_base()
        feed.ship("--every", "20s", name="spare")
    consumer = Consumer(feed)

    def split():
        save(client, {f"large:{i}": os.urandom(20000).hex() for i in range(200)})
        need(within(40, lambda: fleet.status().get("shards", {}).get("total", 0) >= 10), "the shards did not split")

    def shippers_fail():
        fleet.freeze("shipper")
        time.sleep(7)
        fleet.wake("shipper")
        time.sleep(1)
        fleet.kill("spare")
        if feed.s3:
            feed.server.kill()
            time.sleep(2)
            feed.start_server()

    def flush(*words):
        time.sleep(1)
        need((reply := Client(client.port, 60)(*words)) == "OK", f"{words} gave {reply}")

    def restore():
        done = feed.restore(fleet, "--until", moments["splits"][0], "--existing", "overwrite")
        expect(done.returncode == 0, f"the restore said {done.stderr[-300:]}")

    def add_cell():
        fleet.spot(range(6, 12), pools=6)
        need(within(40, lambda: min([c["shards"]["total"] for c in fleet.status().get("cells", [])[1:]] or [0]) > 2), "no second cell took shards")

    def nodes_die():
        fleet.kill("n1")
        fleet.send(signal.SIGTERM, "n2")
        time.sleep(3)

    steps = {"splits": split, "shippers fail": shippers_fail, "FLUSHDB": lambda: flush("FLUSHDB"), "a restore": restore,
             "a new cell": add_cell, "nodes die": nodes_die, "FLUSHALL": lambda: flush("FLUSHALL", "ASYNC")}
    for name, step in steps.items():
        first_state = len(writers.states)
        with writers:
            step()
            time.sleep(1)
        time.sleep(0.1)
        moments[name] = date(), contents(client)
        done = consumer.catch_up()
        expect(done.returncode == 0, f"after {name}, `changes` said {done.stderr[-300:]}")
        expect_same(moments[name][1], contents(consumer.valkey), f"after {name}, the consumer's copy")
        counts = collections.Counter(consumer.states[state] for state in writers.states[first_state:])
        expect(set(counts) == {1}, f"after {name}, so many confirmed writes have so many lines: {[(writes, lines) for lines, writes in counts.items()]}")
        say(name, len(moments[name][1]), "keys,", consumer.lines, "lines,", fleet.health())
    for name, pattern in ("a restore", "[lz]:*"), ("splits", "*"):
        before, wanted = contents(client), moments[name][1]
        done = feed.restore(fleet, "--until", moments[name][0], "--undo", "--match", pattern)
        expect(done.returncode == 0, f"the undo said {done.stderr[-300:]}")
        undone = lambda key: fnmatch.fnmatchcase(key[1].decode(), pattern)
        wanted = {key: value for key, value in wanted.items() if undone(key)} | {key: value for key, value in before.items() if not undone(key)}
        expect_same(wanted, contents(client), f"after an undo of {pattern}, the cluster")
    fleet.kill(*fleet.awake(), "shipper")
    other, _ = small_cluster(5, nodes=5)
    reader = other.gateway("--allow-flush")
    for name, (time_of, wanted) in moments.items():
        need(reader.insist("FLUSHALL") == "OK", "cannot flush")
        done = feed.restore(other, "--until", time_of)
        expect(done.returncode == 0, f"the restore to the moment after {name} said {done.stderr[-300:]}")
        expect_same(wanted, contents(reader), f"the restore to the moment after {name}")
    return f"{consumer.lines} lines rebuilt the keys after each of {len(steps)} steps, and each moment was restored"


check(story, private=True)
