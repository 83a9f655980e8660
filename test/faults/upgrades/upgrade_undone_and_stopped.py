#!/usr/bin/env python3
"""Under checked traffic, five of six machines are upgraded and put back on the last release. All are then stopped, and start with this one after a reboot.
Their folders are renamed and get other rights, and all lose power. None of that makes a copy of a disk.

Right: every shard is healthy again by itself each time, and the traffic's record is right.
Control: the upgrade is not undone first. LAST_SPOTKV names the last release.
"""
import lib
from cells import *

lib.TIME_LIMIT = 300


def story():
    this, last = lib._binary, shutil.which(E("LAST_SPOTKV", ""))
    need(last, "LAST_SPOTKV must name the last release")
    lib._binary = last
    m = Cells(8, founding=("--cell-machines", 0))
    machines = m.machines()
    m.traffic("-carts", 300, "-scale", 0.3)

    def stop(names):
        m.send(signal.SIGUSR1, *names)
        for name in names:
            m.processes[name].wait(30)

    def heals(when):
        time.sleep(2)
        expect(within(40, m.healthy), f"{when}, {m.health()}")

    for m.binary in [] if CONTROL else [this, last]:
        for name in machines[:5]:
            stop([name])
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(machines))
            expect(m.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back")
    lib._binary = m.binary = this
    stop(machines)
    m.cut_power(machines, {})
    heals("after an upgrade of all at once")
    m.kill(*machines)
    for name in machines:
        os.rename(m.path(name), m.path(name + ".elsewhere"))
        os.symlink(m.path(name + ".elsewhere"), m.path(name))
        system("sh", "-ec", 'chmod -R g+rw "$0"; chmod -R go= "$0"; chown -hR 0:0 "$0"; find "$0" -exec touch -h {} +', m.path(name + ".elsewhere"))
    m.cut_power(machines, {})
    heals("after a power loss in renamed folders")
    return m.verdict()


check(story, private=True)
