#!/usr/bin/env python3
"""One machine of six that leads a shard gains two hours, and not only on its wall clock. The other five have the true time throughout.

counter: its hardware counter jumps, as in a faulty migration of a virtual machine. All its clocks jump with it.
wakening: its kernel overrates a suspend, as with a wrong battery clock. CLOCK_BOOTTIME and the wall clock jump.
year 2160: its wall clock alone jumps, to where Go's times lose their monotonic reading, and is mended.

Right: no key with an hour to live is deleted. Afterwards the time of every shard is true, and locks lapse.
Control: only the wall clock jumps, by two hours.
"""
from lib import *
from skew import BOOTTIME, RAW, Counters

SHARDS, JUMP = 12, 7200


def story(fleet, jump):
    fleet.spot(range(1, 7))
    fleet.found(SHARDS)
    client, keys = fleet.gateway(), fleet.key_of_each_shard(SHARDS)
    sessions = [f"{{{key}}}session{i}" for key in keys for i in range(10)]
    need(all(client.insist("SET", s, "alive", "EX", 3600) == "OK" for s in sessions), "no sessions were saved")
    leaders = [fleet.voters(key)[0] for key in keys]
    led = leaders.count(machine := max(leaders, key=leaders.count))
    with Load(client.port, [("SET", key, "x") for key in keys]):
        time.sleep(3)
        need(client("EXISTS", *sessions) == len(sessions), "keys went before the jump")
        fleet.clocks(jump, machine)
        time.sleep(3)
        fleet.clocks(JUMP if jump == JUMP else 0, machine)
        time.sleep(12)
    gone = sum(client.insist("GET", s) is None for s in sessions)
    leads = [int(client.insist("EVAL", "return redis.call('time')[1]", 1, key)) - time.time() for key in keys]
    ahead = [key for key, lead in zip(keys, leads) if lead > 60]
    for key in keys:
        client.insist("SET", key, "lock", "PX", 1000)
    time.sleep(4)
    kept = sum(client.insist("EXISTS", key) for key in keys)
    expect(not gone and not ahead and not kept, f"the machine led {led} of {SHARDS} shards. {gone} of {len(sessions)} live keys were deleted. After 15 s the time of {len(ahead)} shards "
           f"is {max(leads):.0f} s ahead, and on {kept} shards a lock of 1 s is still held after 4 s. {fleet.health()}")
    return "no key was deleted, and every shard has the true time"


def case(*jumping, jump=JUMP):
    with Counters(*(() if CONTROL else jumping), memory_mb=128) as fleet:
        return story(fleet, JUMP if CONTROL else jump)


to_2160 = int((2160 - 1970) * 365.25 * 86400 - time.time())
check(lambda: every_case({"counter": lambda: case(RAW, BOOTTIME), "wakening": lambda: case(BOOTTIME), "year 2160": lambda: case(jump=to_2160)}))
