#!/usr/bin/env python3
"""A series of backups and an export are taken while shards split and money moves between accounts.

The last backup and the export go into new clusters of other shapes, which split as they fill. That backup and its restore are each killed once.
Right: each new cluster has every key that was saved before the copy began, no key that was never written, and whole transfers.
Control: no shard splits.
"""
from lib import *

ACCOUNTS = [f"account{i}" for i in range(200)]


def growing(shards, nodes):
    fleet = Fleet()
    fleet.spot(range(1, nodes + 1))
    fleet.found(shards, "--split-mb", 0 if CONTROL else 0.2)
    return fleet, fleet.gateway("--allow-flush")


def shards_of(fleet):
    return within(20, lambda: fleet.status().get("shards", {}).get("total"))


def run(fleet, *words):
    done = fleet.spotkv(*words, "--seed", fleet.seeds, seconds=100)
    expect(done.returncode == 0 and "from the beginning" not in done.stderr, f"the {words[0]} said {done.stderr[-400:]}")


def story():
    source, client = growing(3, 7)
    save(client, {key: b"0" for key in ACCOUNTS})
    values, sent, over = {}, set(ACCOUNTS), threading.Event()

    def grow():
        writer = Client(client.port)
        while not over.wait(0.1) and len(sent) < 20000:
            fresh = {f"key{len(sent) + i}": os.urandom(2000) for i in range(40)}
            sent.update(fresh)
            if set(writer.pipeline([("SET", *pair) for pair in fresh.items()])) == {"OK"}:
                values.update(fresh)

    def transfer():
        writer = Client(client.port)
        while not over.wait(0.02):
            (a, b), amount = random.sample(ACCOUNTS, 2), random.randrange(10**9)
            writer.pipeline([("MULTI",), ("DECRBY", a, amount), ("INCRBY", b, amount), ("EXEC",)])

    for work in grow, transfer, transfer:
        threading.Thread(target=work, daemon=True).start()
    need(within(40, lambda: len(values) > 1000), "the source took no writes")
    series, export, due, splits = os.path.normpath(source.path("../series")), os.path.normpath(source.path("../dump.rdb")), {}, []
    backup = "backup", "--incremental", "--to", series
    for words in backup, backup, (*backup, "--resume"), ("export", "--to", export):
        due[words[0]], before = dict(values), shards_of(source)
        if "--resume" in words:
            source.start("job", *backup, "--seed", source.seeds, "--rate-mb", 0.3, "--parallel", 1)
            need(within(30, lambda: os.path.exists(series + "/000003/progress.json"), pause=0.05), "the backup did not begin")
            source.kill("job")
            need(CONTROL or within(40, lambda: shards_of(source) > before + 15), "no shards split")
        run(source, *words, "--rate-mb", 3)
        splits.append(shards_of(source) - before)
    over.set()
    with source:
        need(CONTROL or all(splits[2:]), f"the splits during each copy were {splits}")
    grown = []
    for kind, roots, words in ("backup", 1, ("restore", "--from", series)), ("export", 5, ("import", "--from", export)):
        target, restored = growing(roots, 6)
        with target:
            if kind == "backup":
                target.start("job", *words, "--seed", target.seeds, "--rate-mb", 0.3)
                need(within(60, lambda: restored.insist("DBSIZE") > 500 and (CONTROL or shards_of(target) > 2)), "the restore did not begin")
                target.kill("job")
            run(target, *words, "--rate-mb", max(0.5, len(due[kind]) / 5000))
            need(CONTROL or shards_of(target) > roots, f"no shard split during the {words[0]}")
            keys = restored.insist("KEYS", "*")
            expect(len(keys) == restored.insist("DBSIZE") == len({key.decode() for key in keys} & sent), f"the {kind} has other keys than were written")
            expect_saved(restored, due[kind], 20, f"after the {words[0]}")
            expect(sum(map(int, restored.insist("MGET", *ACCOUNTS))) == 0, f"the {kind} has half of a transfer")
            grown.append(f"{len(keys)} keys took {roots} to {shards_of(target)} shards")
    return f"with {splits} splits during the copies, all is there: {', and '.join(grown)}"


check(story)
