#!/usr/bin/env python3
"""`recover --accept-data-loss` brings back shards with less than they had. Everything that is judged is written after it has ended.

setting: notify-keyspace-events is on, and some shards lose every copy and are recreated.
   Right: each later SET has its event, or else CONFIG GET no longer says that events are on.
subscriber: a client subscribes while one node is down. All others are lost, and the shards are rebuilt from that one.
   Right: it gets each later message, or its connection is closed.
Control: the lost nodes return, and there is no `recover`.
"""
import lib
from lib import *



def subscribe(port, channel):
    client = Client(port, patient=True)
    need(client("SUBSCRIBE", channel)[0] == b"subscribe", "SUBSCRIBE failed")
    return client


def heard(client):
    """The payloads so far, or None if the connection was closed."""
    payloads = []
    client.socket.settimeout(3)
    try:
        while True:
            payloads.append(client._read()[-1])
    except ConnectionError:
        return None
    except OSError:
        return payloads


def come_back(fleet, lost, *flags):
    fleet.seeds = fleet.addresses(fleet.awake())
    if CONTROL:
        for name in lost:
            fleet.restart(name)
    else:
        time.sleep(4)
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss", *flags)).returncode == 0, f"recover said {done.stderr}")
        fleet.spot(range(20, 26))
    need(within(60, fleet.healthy), fleet.health())


def setting():
    with Fleet(memory_mb=128) as fleet:
        fleet.spot(range(9))
        fleet.found(24, "--no-standbys")
        client, keys = fleet.gateway(), [f"key{i}" for i in range(200)]
        need(client("CONFIG", "SET", "notify-keyspace-events", "E$") == "OK", "CONFIG SET failed")
        voters = {key: set(fleet.voters(key)) for key in keys[:40]}
        first = next(v for key, v in voters.items() if fleet.locate(key)["shard"] == 0) if any(fleet.locate(k)["shard"] == 0 for k in voters) else None
        need(lost := next((v for v in voters.values() if v != first), None), "all shards have the same voters")
        fleet.kill(*lost)
        come_back(fleet, lost)
        listener = subscribe(client.port, "__keyevent@0__:set")
        save(client, {key: b"x" for key in keys})
        events, said = heard(listener), client.insist("CONFIG", "GET", "notify-keyspace-events")[1]
        need(events is not None, "the listener was disconnected")
        expect(len(events) == len(keys) or not said, f"CONFIG GET says {said.decode()}, and {len(keys) - len(events)} of {len(keys)} later SETs had no event")
        return f"CONFIG GET says {said!r}, and {len(events)} events came"


def subscriber():
    with Fleet(memory_mb=128) as fleet:
        names = fleet.spot(range(5))
        fleet.found(4)
        client = fleet.gateway()
        earlier = subscribe(client.port, "{shop}:news")
        time.sleep(2)
        fleet.kill(names[0])
        later = subscribe(client.port, "{shop}:orders")
        fleet.kill(*names[1:])
        fleet.restart(names[0])
        come_back(fleet, names[1:], "--nothing-else-runs")
        time.sleep(12)
        counts = [client.insist("PUBLISH", "{shop}:orders", i) for i in range(10)]
        messages = heard(later)
        expect(messages is None or len(messages) == 10, f"the subscriber is still connected, and got {len(messages or [])} of 10 later messages. PUBLISH replied {counts[-1]}")
        return "its connection was closed" if messages is None else "it got every message"


check(lambda: every_case({"setting": setting, "subscriber": subscriber}))
