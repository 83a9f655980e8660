#!/usr/bin/env python3
"""Half of an added cell dies, and every other machine loses power, so the first cell's shards wait. `recover` is killed once
they have its fence, and the first cell's machines lose power again. Then it is run again.

Right: no shard that it may be rebuilding elects a leader, the status says to run it again, and in the end every key has its value.
Control: the machines do not lose power again.
"""
from cells import *


def story():
    m = Cells(12)
    m.grow()
    saved, first, added = some_keys(m, 60), m.cell(0), m.cell(1)
    time.sleep(3)
    m.reclaim(added[:3], 0)
    time.sleep(0.5)
    m.cut_power(m.awake(), {})
    time.sleep(12)
    need(unread(m.client(), saved), "no shard waits")
    slow = added[3]
    fenced = lambda name: "fencing machines" in open(m.path(name + ".log")).read()
    asked, go = m.path("asked"), m.path("go")
    command = subprocess.Popen([m.binary, "recover", "--seed", m.addresses(m.awake()), "--all-silent", "--accept-data-loss", "--lost-are-off", "--nothing-else-runs",
                                "--fence-command", f"touch {asked}; until [ -e {go} ]; do sleep 0.1; done"],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=m.environment)
    command.ends_by = signal.SIGKILL
    lib._processes.append(command)
    need(within(40, lambda: os.path.exists(asked) or command.poll() is not None), "recover switched no machine off")
    need(command.poll() is None, f"recover said {command.poll() is not None and command.stdout.read()[-600:]}")
    system("nft", f"add table ip slow; add chain ip slow o {{ type filter hook output priority 0; }}; add rule ip slow o ip daddr {m.ip[slow]} drop")
    open(go, "w").close()
    need(within(10, lambda: all(map(fenced, first))), "recover sent no fence")
    time.sleep(1)
    command.kill()
    system("nft", "delete table ip slow")
    if not CONTROL:
        m.cut_power(first, {})
    time.sleep(15)
    served = sum(not isinstance(reply, Err) for reply in m.client().pipeline([("GET", key) for key in saved]))
    expect(not served, f"{served} keys are served by shards that the recovery counts as down")
    expect("cut short" in (status := m.command("status").stdout), f"the advice is: {status[-600:]}")
    m.recover("--nothing-else-runs")
    for pool in POOLS[:3]:
        m.add(pool)
    expect_saved(m.client(), saved, 60, "after the recovery")
    expect(within(60, m.healthy), m.health())
    return "every key has its value, and the cluster is healthy"


check(story, private=True)
