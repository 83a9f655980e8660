#!/usr/bin/env python3
"""A fleet grows a second cell, and shrinks again: the newest machines are drained, and stopped once `drain` says that they can be.

In one case a single machine had begun the cell. In the other, six had taken over half of the shards.
Right: every shard is healthy, a node that restarts gets ready, and `wait` and `growth off` work.
Control: no cell is added.
"""
import urllib.error
import urllib.request
from lib import *


def unready(address):
    try:
        urllib.request.urlopen(f"http://{address}/readyz", timeout=3)
    except urllib.error.HTTPError as e:
        return e.read().decode()
    except OSError as e:
        return str(e)


def shrink(added):
    with Fleet() as fleet:
        fleet.spot(range(1, 6), pools=6)
        fleet.spot([6], "--http", http := free_address(), pools=6)
        fleet.found(6, "--cell-machines", 0 if CONTROL else 6)
        saved = save(client := fleet.gateway(), {f"key{i}": b"x" for i in range(50)})
        time.sleep(5)
        new = fleet.spot(range(7, 7 + added), pools=6)

        def grown():
            status = fleet.status()
            shards = [cell["shards"]["total"] for cell in status.get("cells") or []]
            return len(status.get("machines") or []) == 6 + added and (CONTROL or shards == ([3, 3] if added > 1 else [6, 0]))
        need(within(50, grown), f"no second cell came: {fleet.status().get('cells')}")
        time.sleep(3)
        need((done := fleet.command("drain", *new)).returncode == 0, f"drain said {done.stderr}")
        fleet.kill(*new, "n6")
        fleet.restart("n6")
        time.sleep(10)
        expect_saved(client, saved, 20, "after the drain")
        within(25, lambda: not unready(http))
        troubles = [f"/readyz says: {why}"] if (why := unready(http)) else []
        for words in ("wait", "--timeout", "5s"), ("growth", "off"):
            if (done := fleet.command(*words)).returncode:
                troubles.append(f"{words[0]} says: {done.stderr.splitlines()[-1]}")
        expect(not troubles, "; ".join(troubles))
        return "the cluster is healthy, and can be operated"


check(lambda: every_case({"one machine": lambda: shrink(1), "a whole cell": lambda: shrink(6)}))
