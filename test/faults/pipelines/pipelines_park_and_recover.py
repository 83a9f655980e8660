#!/usr/bin/env python3
"""Deep pipelines add to a few counters through gateways that keep being killed. Meanwhile all pools but two get notice,
or most of the voters of shard 0 are lost and it is recovered.

Right: every counter can be read while the shards are parked, and written once machines have come or `recover` has run.
"""
from lib import *

KEYS = [f"counter:{i}" for i in range(60)]


def harried(fleet, fault):
    """Plays a fault under that load, and returns once its gateways are dead."""
    ports, over = [free_port() for _ in range(3)], threading.Event()

    def write(port):
        client = Client(port)
        while not over.is_set():
            if isinstance(client.pipeline([("INCR", key) for key in random.sample(KEYS, 30)])[-1], Err):
                time.sleep(0.02)

    def serve(port):
        while not over.is_set():
            fleet.start(f"g{port}", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(list(fleet.address)))
            over.wait(random.uniform(0.5, 2))
            fleet.kill(f"g{port}")
    threads = [threading.Thread(target=work, args=(port,), daemon=True) for port in ports for work in (serve, write, write)]
    for thread in threads:
        thread.start()
    time.sleep(3)
    fault()
    over.set()
    for thread in threads:
        thread.join()


def expect_all(client, verb, when):
    expect(within(15, lambda: not any(isinstance(client(verb, key), Err) for key in KEYS)), f"{when}, {verb} gets {next((r for k in KEYS if isinstance(r := client(verb, k), Err)), None)}")


def park():
    with Fleet("--term-notice", "8s") as fleet:
        doomed = fleet.spot(range(7))[2:]
        fleet.found(24)

        def wave():
            fleet.send(signal.SIGTERM, *doomed)
            need(within(40, lambda: not any(map(fleet.running, doomed))), "nodes outlived their notice")
        harried(fleet, wave)
        client = fleet.gateway()
        expect_all(client, "GET", f"with {fleet.status().get('shards')}")
        fleet.spot(range(7, 12))
        expect(within(60, fleet.healthy), fleet.health())
        expect_all(client, "INCR", "with new machines")
        return "all were read, and then written"


def recover(lost):
    with Fleet() as fleet:
        fleet.spot(range(10))
        fleet.found(12, "--no-standbys")
        doomed = fleet.voters(next(key for key in map(str, range(999)) if fleet.locate(key).get("shard") == 0))[:lost]
        harried(fleet, lambda: fleet.kill(*doomed))
        time.sleep(5)
        need((done := fleet.command("recover", "--all-silent", "--accept-data-loss")).returncode == 0, done.stderr)
        expect(within(60, fleet.healthy), fleet.health())
        client = fleet.gateway()
        expect_all(client, "INCR", "after `recover`")
        errors = [reply for _ in range(20) for reply in client.pipeline([("INCR", key) for key in KEYS]) if isinstance(reply, Err)]
        expect(not errors, f"after `recover`, a deep pipeline gets {errors[:1]}")
        return "all were written"


check(lambda: every_case({"parked": park, "shard 0 is rebuilt": lambda: recover(3), "shard 0 is recreated": lambda: recover(5)}))
