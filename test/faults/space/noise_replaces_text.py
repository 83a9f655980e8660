#!/usr/bin/env python3
"""Disks of 250 MB take values that compress very well, until writes are refused or they hold five times that.
Each is then overwritten with noise of the same length, which cannot all fit.

Right: writes that do not fit get NOTAPPLIED, no node ends or ails, every key can be read and deleted, and writes then return.
"""
from lib import *

SIZE, BATCH = 50_000, 40


def text(key):
    return (random.Random(key).randbytes(200).hex().encode() * 200)[:SIZE]


def noise(key):
    return random.Random(key).randbytes(SIZE)


def story():
    fleet = Fleet("--link-mbit", 10000)
    for i in range(5):
        os.mkdir(fleet.path(f"n{i}"))
        mount("-t", "tmpfs", "-o", "size=250m", "tmpfs", fleet.path(f"n{i}"))
    fleet.spot(range(5))
    fleet.found(16)
    client, held = fleet.gateway(), {}

    def write(keys, value, seconds):
        """Goes on until 10 s after the first refusal."""
        end, refusals = time.monotonic() + seconds, []
        for i in range(0, len(keys), BATCH):
            for key, reply in zip(keys[i:], client.pipeline([("SET", key, value(key)) for key in keys[i:i + BATCH]])):
                if reply == "OK":
                    held[key] = value
                else:
                    expect(reply.startswith("NOTAPPLIED"), f"a write of {value.__name__} got {reply}")
                    refusals.append(reply)
                    end = min(end, time.monotonic() + 10)
            if time.monotonic() > end:
                break
            time.sleep(0.1 if refusals else 0)
        free = [shutil.disk_usage(fleet.path(name)).free >> 20 for name in fleet.address]
        say(f"{sum(v is value for v in held.values()) * SIZE >> 20} MiB of {value.__name__} fitted, and {free} MiB are free. {len(refusals)} refusals: {refusals[-1:]}")

    write([f"k{i}" for i in range(25_000)], text, 70)
    write(list(held), noise, 50)
    expect(not fleet.ended(), f"{fleet.ended()} ended")
    expect("ailing" not in (status := fleet.command("status").stdout), f"the disks have filled wholly: {status[:400]}")
    expect_saved(client, {key: held[key](key) for key in random.sample(list(held), 200)}, 10, "after the writes stopped")
    doomed = [key for i, key in enumerate(held) if i % 4]
    for i in range(0, len(doomed), 200):
        failed = [reply for reply in client.pipeline([("DEL", key) for key in doomed[i:i + 200]]) if reply != 1]
        expect(not failed, f"a DEL got {failed[:1]}")
    expect(within(60, lambda: set(client.pipeline([("SET", f"again{i}", noise("again")) for i in range(BATCH)])) == {"OK"}, pause=2), "writes do not return after the deletes")
    return "what did not fit was refused, and deletes made room"


check(story, private=True)
