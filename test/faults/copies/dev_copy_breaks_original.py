#!/usr/bin/env python3
"""The directory of a running `spotkv dev` is copied, and a second `spotkv dev` is tried on the copy, on another port.
After 50 s the second is stopped with SIGINT, and its directory is deleted. Nobody touches the first or its directory.

Right: the first goes on taking writes, and after a restart it serves every saved key.
Control (CONTROL=1): the copy is made and deleted, but never started.
"""
import sys

sys.dont_write_bytecode = True
from lib import *



def story():
    fleet = Fleet()

    def printed(name):
        with open(fleet.path(name + ".log")) as log:
            return log.read()

    def dev(name, directory, seconds):
        client = Client(free_port(), timeout=8)
        fleet.start(name, "dev", "--port", client.port, "--dir", fleet.path(directory))
        within(seconds, lambda: "ready:" in printed(name) or not fleet.running(name), pause=0.1)
        return client if "ready:" in printed(name) else None

    def stop(name):
        fleet.send(signal.SIGINT, name)
        need(within(20, lambda: not fleet.running(name)), f"{name} did not stop")

    need(client := dev("first", "data", 30), "dev did not start")
    saved = save(client, {f"key{i}": b"%d" % i for i in range(40)})
    fleet.freeze("first")  # so that the copy is of one moment, as a snapshot is
    shutil.copytree(fleet.path("data"), fleet.path("copy"))
    fleet.wake("first")
    leaked = None
    if not CONTROL:
        began = time.monotonic()
        if second := dev("second", "copy", 20):
            say("a write to the copy gave", second("SET", "mine", 1), "and the first reads it as", leaked := client("GET", "mine"))
        time.sleep(max(0, began + 50 - time.monotonic()))  # the planner spreads replicas after about 30 s
        stop("second")
    shutil.rmtree(fleet.path("copy"))

    def refusals():
        return [r for r in (client("SET", f"other{i}", 1) for i in range(8)) if isinstance(r, Err)]
    refused = [] if within(8, lambda: not refusals()) else refusals()
    say(f"{len(refused)} of 8 writes to the first fail", *refused[:1])
    stop("first")
    client = dev("again", "data", 70)
    expect(client, f"the first dev no longer starts on its own directory: {printed('again')[-330:]}")
    expect_saved(client, saved, 10, "after its restart")
    expect(not refused, f"8 s after the second dev had gone, the first still failed writes: {refused[:1]}")
    expect(leaked is None, "a write to the copy changed the first dev")
    return "the first dev took writes, restarted, and serves all 40 keys"


check(story)
