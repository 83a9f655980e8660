#!/usr/bin/env python3
"""A gateway with a subscriber of 64 channels is killed. The cluster stays calm for 25 s, and counts none. Then the nodes restart one by one,
each once the cluster is healthy. With HOW=wave new machines replace them all, with notice. With HOW=split the shards only grow and split.

Right: PUBLISH and PUBSUB NUMSUB go on giving 0, since no outage spanned the end of that gateway's 15 s.
Control: the nodes are left alone."""
from lib import *

CHANNELS, HOW = [f"room{i}" for i in range(64)], os.environ.get("HOW")


def story():
    fleet, client = small_cluster(16, founding=("--split-mb", 1) if HOW == "split" else ())
    for channel in CHANNELS:
        need(client("SUBSCRIBE", channel)[0] == b"subscribe", "SUBSCRIBE failed")
    client, killed, counts, done = fleet.gateway(), time.monotonic(), [], threading.Event()
    time.sleep(25)
    need(all(client("PUBLISH", c, "x") == 0 for c in CHANNELS), "the dead gateway still counts")

    def count(words):
        own = Client(client.port, timeout=60, patient=True)
        while not done.wait(0.02):
            reply = own(*words(random.choice(CHANNELS)))
            counts.append((time.monotonic() - killed, reply[1] if isinstance(reply, list) else reply))
    for words in lambda c: ("PUBLISH", c, "x"), lambda c: ("PUBSUB", "NUMSUB", c):
        threading.Thread(target=count, args=[words], daemon=True).start()
    old = fleet.awake()
    if CONTROL:
        pass
    elif HOW == "split":
        save(client, {f"k{i}": os.urandom(20000) for i in range(1500)})
    elif HOW == "wave":
        fleet.spot(range(7, 13))
        time.sleep(2)
        fleet.send(signal.SIGTERM, *old)
    else:
        fleet.seeds = fleet.addresses(old)
        for name in old:
            fleet.send(signal.SIGUSR1, name)
            fleet.processes[name].wait()
            fleet.restart(name)
            time.sleep(1)
            need(within(30, fleet.healthy), "the cluster did not get healthy")
    time.sleep(12)
    done.set()
    ghosts = [at for at, n in counts if n == 1]
    refused = sum(isinstance(n, Err) and "cannot be counted" in n for _, n in counts)
    expect(not ghosts and not refused, f"PUBLISH counted the dead gateway's subscriber {len(ghosts)} times, up to {max(ghosts, default=0):.0f} s after its end, and NUMSUB was refused {refused} times")
    return f"none of {len(counts)} replies counted it"


check(story)
