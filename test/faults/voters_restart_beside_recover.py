#!/usr/bin/env python3
"""Half of an added cell dies, and every other machine loses power, so the first cell's shards wait. `recover` is slow to reach one
survivor, and meanwhile the first cell's machines lose power again. With the argument `interrupted`, `recover` is killed then, and run again.

Right: no shard elects a leader beside its recovery, no advice is to wait, and in the end every key has its value.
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
    slow, far = added[3:5]
    fenced = lambda name: "fencing machines" in open(m.path(name + ".log")).read()
    unreachable = lambda name: system("nft", "add table ip slow; add chain ip slow o { type filter hook output priority 0; }; "
                                      f"flush chain ip slow o; add rule ip slow o ip daddr {m.ip[name]} drop")
    # The fence waits for one survivor until another has it, and the inspection that follows waits for that other.
    asked, go = m.path("asked"), m.path("go")
    command = subprocess.Popen([m.binary, "recover", "--seed", m.addresses(m.awake()), "--all-silent", "--accept-data-loss", "--lost-are-off", "--nothing-else-runs",
                                "--fence-command", f"touch {asked}; until [ -e {go} ]; do sleep 0.1; done"],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=m.environment)
    command.ends_by = signal.SIGKILL
    lib._processes.append(command)
    need(within(40, lambda: os.path.exists(asked) or command.poll() is not None), "recover switched no machine off")
    need(command.poll() is None, f"recover said {command.poll() is not None and command.stdout.read()[-600:]}")
    unreachable(slow)
    open(go, "w").close()
    need(within(10, lambda: all(map(fenced, first + [far]))), "recover sent no fence")
    time.sleep(0.3)
    unreachable(far)
    need(within(10, lambda: fenced(slow)), "the fence did not reach the slow machine")
    time.sleep(1)
    if not CONTROL:
        m.cut_power(first, {})
    if "interrupted" in sys.argv:
        command.kill()
    time.sleep(4)
    system("nft", "delete table ip slow")
    said = command.communicate(timeout=60)[0]
    if "interrupted" in sys.argv:
        time.sleep(10)
        said, status = m.command("recover", "--all-silent", "--nothing-else-runs").stderr, m.command("status").stdout
        expect("wait for the machines" not in said and "cut short" in status, f"the advice is: {said[-200:]} {status[-600:]}")
        m.recover("--nothing-else-runs")
    else:
        expect(command.returncode == 0, f"recover said {said[-300:]}")
    for pool in POOLS[:3]:
        m.add(pool)
    expect_saved(m.client(), saved, 60, "after the recovery")
    expect(within(60, m.healthy), m.health())
    return "every key has its value, and the cluster is healthy"


check(story, private=True)
