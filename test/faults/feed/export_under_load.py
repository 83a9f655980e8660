#!/usr/bin/env python3
"""`export --follow` keeps a Valkey up to date under writers of every type. It and its cut-over are killed at random, and so is the server.

Right: after the cut-over the server has the cluster's keys, lifetimes and groups. SHIPPER=1 gives the cluster a feed of its own, with a gap.
"""
from feeds import *


def story():
    fleet, client = small_cluster(8)
    fleet.environment["XDG_CACHE_HOME"] = fleet.path("cache")
    server, feed = Valkey(), Feed(fleet)
    words = "export", "--seed", fleet.addresses(fleet.awake()), "--follow", f"redis://127.0.0.1:{server.port}"
    with Writers(client.port), Load(client.port, [rare_write] * 3, pause=0.003):
        if os.environ.get("SHIPPER"):
            feed.ship()
            feed.await_base()
            words += "--from", feed.place
        for turn in range(8):
            fleet.start("export", *words)
            time.sleep(random.uniform(0.5, 3))
            expect(fleet.running("export"), f"the export ended: {log_of(fleet, 'export')[-400:]}")
            if turn == 3:
                server.kill()
                server.start()
            if turn == 5 and os.environ.get("SHIPPER"):
                fleet.command("backup", "--unfollow")
            fleet.kill("export")
        os.remove(fleet.path("export.log"))
        fleet.start("export", *words)
        expect(within(60, lambda: "lag" in log_of(fleet, "export")), f"the export says {log_of(fleet, 'export')[-400:]}")
        time.sleep(3)
        for _ in range(3):
            done = fleet.spotkv(*words, "--cut-over", seconds=random.uniform(0, 1))
            if done.returncode == 0:
                break
        else:
            done = fleet.spotkv(*words, "--cut-over")
        expect(done.returncode == 0, f"the cut-over said {done.stderr[-400:]}")
    time.sleep(2)
    client = retired_keys(fleet)
    wanted = contents(client) | details(client)
    expect_same(wanted, contents(server) | details(server), "the server")
    for db, key in [name for name in wanted if name[0] == 0]:
        expect(abs(client("PEXPIRETIME", key) - server("PEXPIRETIME", key)) < 1000, f"{key} ends at {server('PEXPIRETIME', key)}, and not {client('PEXPIRETIME', key)}")
    return f"the server has all {len(wanted)} keys"


check(story)
