#!/usr/bin/env python3
"""Six machines have ext4 volumes of their own. Those are cloned block by block, and nothing that a node can read tells a clone from its
original: the volumes have no serial number, and the machines no id of their own. A few keys are then overwritten.
The clones are started at new addresses behind a cut, and later the cut heals. The originals run throughout, or with the argument `outage` have no power then.

Right: no gateway gives an overwritten value, and every confirmed one is served, at the latest once the clones are stopped.
Control: the clones are not started. It needs root and loop devices. WRITES (6) is how many keys are overwritten.
"""
import lib
from cells import *

lib.TIME_LIMIT = 240


class OnVolumes(Cells):
    def node(self, name, *words, **options):
        volume = self.path(name + ".volume")
        if not os.path.exists(volume):
            system("mkfs.ext4", "-q", "-F", volume, "1g")
        if not os.path.exists(self.path(name)):
            os.mkdir(self.path(name))
            mount("-t", "ext4", "-o", "loop", volume, self.path(name))
            shutil.rmtree(self.path(name + "/lost+found"), ignore_errors=True)
            os.chmod(self.path(name), 0o700)
        return super().node(name, *words, **options)


def story():
    mount("-t", "tmpfs", "none", "/sys/dev/block")  # in this story's mounts only, where a loop device then names no file
    m = OnVolumes(6, founding=("--cell-machines", 0))
    saved, originals = some_keys(m, 60), m.machines()
    clones = [name + "c" for name in originals]
    time.sleep(6)
    m.freeze(*originals)
    for name, clone in zip(originals, clones):
        system("sync", "--file-system", m.path(name))
        system("cp", "--sparse=always", m.path(name + ".volume"), m.path(clone + ".volume"))
    m.wake(*originals)
    time.sleep(2)
    saved |= save(m.client(), dict.fromkeys(list(saved)[:int(E("WRITES", 6))], b"new"))

    addresses = [m.network(clone) + ":7000" for clone in clones]
    m.cut(clones)
    for name, clone, at in [] if CONTROL else zip(originals, clones, addresses):
        m.node(clone, *m.place[name], at=at, seeds=",".join(addresses + [m.addresses(originals)]))
    say("the clones", "elected" if not CONTROL and within(30, lambda: m.healthy(seeds=",".join(addresses))) else "did not elect")
    off = originals if "outage" in sys.argv else []
    m.kill(*off)
    m.heal()
    if off:
        time.sleep(5)
        m.cut_power(off, {})

    def stale(client):
        return sum(reply != value and not isinstance(reply, Err) for reply, value in zip(client.pipeline([("GET", key) for key in saved]), saved.values()))
    client, began, wrong = m.client(), time.monotonic(), []
    while (now := time.monotonic() - began) < 30:
        wrong += [now] * stale(client)
        time.sleep(0.1)
    say(health := m.health())
    m.gate("g1")
    wrong += [now] * stale(m.client("g1"))
    if not m.healthy():
        m.kill(*[clone for clone in clones if clone in m.processes])
    within(60, m.healthy)
    m.keep()
    expect(not wrong, f"{len(wrong)} reads gave an overwritten value, from {min(wrong, default=0):.1f} to {max(wrong, default=0):.1f} s after the cut healed. "
                      f"Then {health}, and in the end {stale(m.client('g1'))} keys stay rolled back")
    expect_saved(m.client("g1"), saved, 20, "after the clones")
    return "every confirmed value is served"


if os.environ.get("PRIVATE_CHECK_PID") != str(os.getpid()) and os.getuid() == 0:  # no ext4 can be mounted in a user namespace
    os.execvpe("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv], {**os.environ, "PRIVATE_CHECK_PID": str(os.getpid())})
check(story, private=True)
