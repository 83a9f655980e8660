#!/usr/bin/env python3
"""A backup has a large hash whose fields expire. All but one have lapsed by the time of the restore,
and that one lives for a day. A restore writes it, and is interrupted later. Then the hash is deleted, or changed.

Right (backup.md's table): after a DEL a second run refuses, and one with `--existing keep` brings the hash back.
After a change, a second run with `--existing overwrite` refuses, or replaces it.
Control: the other fields live for a day too.
"""
from lib import *

FIELDS = [f"event:{i:06}" for i in range(5000)]


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=128)
    client = fleet.gateway("--allow-flush")
    hashes = [f"events:{i}" for i in range(8)]
    save(client, {f"order:{i}": os.urandom(4000) for i in range(1000)})
    for key in hashes:
        for fields, life in (FIELDS[:-1], 86400 if CONTROL else 10), (FIELDS[-1:], 86400):
            need(client("HSETEX", key, "EX", life, "FIELDS", len(fields), *[w for f in fields for w in (f, "v" * 50)]) == 1, "HSETEX failed")
    need(fleet.command("backup", "--to", fleet.path("backup")).returncode == 0, "the backup failed")
    time.sleep(10)

    def case(first, second, harm, is_harmed):
        need(client.insist("FLUSHALL") == "OK", "the flush failed")
        words = "--from", fleet.path("backup"), "--existing"
        fleet.start("restore", "restore", "--seed", fleet.seeds, "--rate-mb", 1, *words, first)
        need(key := within(30, lambda: next((k for k in hashes if client("EXISTS", k) == 1), None), 0.05), "no hash was restored")
        fleet.send(signal.SIGINT, "restore")
        need(fleet.processes["restore"].wait(60) != 0, "the first run ended by itself")
        time.sleep(1)
        client(harm[0], key, *harm[1:])
        done = fleet.command("restore", *words, second)
        expect(done.returncode != 0 or not is_harmed(key), f"the second run exits with 0 ({done.stdout.splitlines()[-1]}), and {key} is still as {harm[0]} left it")
        return f"the second run exits with {done.returncode}"

    return every_case({
        "keep": lambda: case("keep", "keep", ["DEL"], lambda k: not client("EXISTS", k)),
        "overwrite, deleted": lambda: case("overwrite", "overwrite", ["DEL"], lambda k: not client("EXISTS", k)),
        "overwrite, changed": lambda: case("overwrite", "overwrite", ["HSET", FIELDS[-1], "spoilt"], lambda k: client("HGET", k, FIELDS[-1]) == b"spoilt"),
    })


check(story)
