#!/usr/bin/env python3
"""Six machines have ext4 volumes, which are cloned block by block. WRITES keys (2, or 6 with `upgrade`) are then overwritten, and confirmed.
The clones start at new addresses behind a cut, and elect. The originals lose power, the cut heals, and they start 3 s apart.

By default nothing that a node can read tells a clone from its original.
With the argument `upgrade` the volumes can be told apart, but the snapshots were taken under the last release (LAST_SPOTKV).
The clones run this release, as when somebody rehearses the upgrade on snapshots. The originals run the last one until their power loss, and this one after it.

Right: no gateway gives an overwritten value, and no confirmed write is lost. The shards may halt.
Control: the clones are not started. It needs root and loop devices.
"""
import lib
from cells import *

UPGRADE = "upgrade" in sys.argv


class OnVolumes(Cells):
    def node(self, name, *words, **options):
        volume, folder = self.path(name + ".volume"), self.path(name)
        if not os.path.exists(volume):
            system("mkfs.ext4", "-q", "-F", volume, "1g")
        if not os.path.exists(folder):
            os.mkdir(folder)
            mount("-t", "ext4", "-o", "loop", volume, folder)
            shutil.rmtree(folder + "/lost+found", ignore_errors=True)
            os.chmod(folder, 0o700)
        return super().node(name, *words, **options)


def story():
    this = lib._binary
    if UPGRADE:
        need(last := shutil.which(E("LAST_SPOTKV", "")), "LAST_SPOTKV must name the last release")
        lib._binary = last
    else:
        mount("-t", "tmpfs", "none", "/sys/dev/block")  # in this story's mounts only: a loop device then names no file
    m = OnVolumes(6, founding=("--cell-machines", 0))
    keys, originals = list(some_keys(m, 60)), m.machines()
    clones = [name + "c" for name in originals]
    time.sleep(6)
    m.freeze(*originals)
    for name, clone in zip(originals, clones):
        system("sync", "--file-system", m.path(name))
        system("cp", "--sparse=always", m.path(name + ".volume"), m.path(clone + ".volume"))
    m.wake(*originals)
    time.sleep(2)
    saved = save(m.client(), dict.fromkeys(keys[:int(E("WRITES", 6 if UPGRADE else 2))], b"new"))

    addresses = [m.network(clone) + ":7000" for clone in clones]
    m.cut(clones)
    if not CONTROL:
        m.binary = lib._binary = this
        for name, clone, at in zip(originals, clones, addresses):
            m.node(clone, *m.place[name], at=at, seeds=",".join(addresses + [m.addresses(originals)]))
        listed = lambda: {machine["addr"] for machine in m.status(seeds=",".join(addresses)).get("machines") or []}
        need(within(30, lambda: listed() == set(addresses)), "the status never comes from the clones")
        say("the clones", "elected" if within(30, lambda: m.healthy(seeds=",".join(addresses))) else "did not elect")
        time.sleep(3)
    m.kill("g0", *originals)
    for mark in glob.glob("/dev/shm/*/*"):
        os.remove(mark)
    m.heal()
    m.binary = this  # so the originals come back upgraded
    for name in originals:
        time.sleep(3)
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(originals))

    def stale(gate):
        m.gate(gate)
        time.sleep(3)
        replies = m.client(gate).pipeline([("GET", key) for key in saved])
        return sum(reply != b"new" and not isinstance(reply, Err) for reply in replies), sum(isinstance(reply, Err) for reply in replies)
    time.sleep(30)
    (beside, _), health = stale("g1"), m.health()
    m.kill(*[clone for clone in clones if clone in m.processes])
    within(25, m.healthy)
    after, failing = stale("g2")
    m.keep()
    finding = (f"30 s after all originals were back, {beside} of {len(saved)} confirmed keys read as their old values, while {health}. "
               f"With the clones stopped, {after} do and {failing} fail, while {m.health()}")
    expect(not beside and not after, finding)
    return finding


if os.environ.get("PRIVATE_CHECK_PID") != str(os.getpid()) and os.getuid() == 0:  # no ext4 can be mounted in a user namespace
    os.execvpe("unshare", ["unshare", "--mount", "--net", sys.executable, *sys.argv], {**os.environ, "PRIVATE_CHECK_PID": str(os.getpid())})
check(story, private=True)
