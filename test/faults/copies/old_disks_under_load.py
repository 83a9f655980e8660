#!/usr/bin/env python3
"""Some of a cell's disks are imaged under checked traffic, and come back later. A seed picks how many, how, and what else happens.

    beside    copies run at new addresses beside their originals, perhaps cut off with a gateway, while the originals may lose power
    instead   copies take their originals' places, and the other machines may lose power
    reverted  one or two disks are reverted in place, and the other machines may lose power
    moved     machines stop in turn, and each goes on from a fresh copy. Then all lose power, and one (TWINS) discarded original starts too
    former    all machines are replaced, and then reverted in place. They elect behind a cut, meet the true cell, and are stopped

With UPGRADE=1 the cell begins with LAST_SPOTKV. Some machines are upgraded before the images, and the rest before or after the story.

Right: the traffic's record breaks no promise. Every shard heals by itself, at the latest when over two machines have their true disks back.
Control: no image is used. SEED repeats the choices, STORY names one, and DISKS says how many.
"""
import hashlib
import lib
from cells import *

lib.TIME_LIMIT = 420
SEED = int(E("SEED", random.randrange(10**6)))
dice = random.Random(SEED)


def stop(m, names, how):
    m.note(how, *names)
    if how in ("SIGUSR1", "reboot"):
        m.expected |= set(names)
        m.send(signal.SIGUSR1, *names)
        within(15, lambda: not any(map(m.running, names)))
    m.kill(*names)
    if how in ("power loss", "reboot"):
        for name in names:
            forget_mark(m, name)


def forget_mark(m, name):
    digest = hashlib.sha256(open("/proc/sys/kernel/random/boot_id", "rb").read() + m.path(name).encode()).hexdigest()
    for mark in glob.glob(f"/dev/shm/*/{digest[:32]}"):
        os.remove(mark)


def start(m, names):
    for name in names:
        m.binary = m.releases[name]
        m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(m.originals))
    m.binary = m.this


def upgrade(m, names):
    for name in names:
        if m.releases[name] != m.this:
            stop(m, [name], dice.choice(["SIGUSR1", "SIGUSR1", "crash"]))
            m.releases[name] = m.this
            start(m, [name])
            expect(m.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back upgraded")


def any_stop():
    return dice.choice(["crash", "power loss", "SIGUSR1", "reboot"])


def take_images(m, names):
    """Of running machines, or of stopped ones."""
    stopped = dice.random() < 0.4
    stop(m, names, dice.choice(["SIGUSR1", "crash"])) if stopped else m.freeze(*names)
    for name in names:
        take_image(m.path(name), m.path(name + ".image"))
    start(m, names) if stopped else m.wake(*names)
    heals(m, "after the images")
    time.sleep(dice.choice([0.5, 3, 8]))


def heals(m, when):
    time.sleep(3)
    expect(within(100, m.healthy), f"{when}, {m.health()}")
    m.note("healthy", when)


def start_copies(m, names, folders, seeds):
    for name, folder in zip(names, folders):
        m.node(folder, *m.place[name], at=m.network(folder) + ":7000", seeds=seeds)


def beside(m, names):
    take_images(m, names)
    copies = [name + "c" for name in names]
    for name, copy in zip(names, copies):
        system("cp", "-a", m.path(name + ".image"), m.path(copy))
    addresses, apart = ",".join(m.network(copy) + ":7000" for copy in copies), dice.random() < 0.7
    m.note("copies of", *names, "behind a cut" if apart else "in the open")
    if apart:
        m.cut(copies + ["g1"])
        m.kill("g1")
        m.start("g1", "gateway", "--listen", m.ip["g1"] + ":6379", "--seed", addresses + "," + m.addresses(m.originals), SPOTKV_PASSWORD=PASSWORD)
    start_copies(m, names, copies, addresses + "," + m.addresses(m.originals))
    time.sleep(dice.choice([0.3, 5, 15]))
    down = dice.choice([[], names, m.originals, m.originals])
    stop(m, down, any_stop())
    m.heal()
    time.sleep(dice.choice([0, 3, 12]))
    for name in dice.sample(down, len(down)):
        start(m, [name])
        time.sleep(dice.choice([0, 0, 3]))
    time.sleep(10)
    heals(m, "with copies and originals")


def instead(m, names):
    if len(names) == 3 and len(m.originals) == 6:
        # A shard whose standby is among the three would admit the copies, and the "true" disks would then be three old ones.
        names = names + [name for name in m.originals if name not in names][:1]
    take_images(m, names)
    others = dice.choice([[], [n for n in m.originals if n not in names]])
    stop(m, names + others, any_stop())
    m.note("copies in the place of", *names)
    for name in names:
        os.rename(m.path(name), m.path(name + ".true"))
        system("cp", "-a", m.path(name + ".image"), m.path(name))
    start(m, names + others)
    if len(names) > 2:
        time.sleep(20)
        m.note(m.health())
        stop(m, names, "power loss")
        m.note("the true disks return")
        for name in names:
            shutil.rmtree(m.path(name))
            os.rename(m.path(name + ".true"), m.path(name))
        start(m, names)
    heals(m, "after the copies")


def reverted(m, names):
    names = names[:2]
    take_images(m, names)
    others = dice.choice([[], [n for n in m.originals if n not in names]])
    stop(m, names + others, any_stop())
    m.note("reverted:", *names)
    for name in names:
        revert(m.path(name), m.path(name + ".image"))
    start(m, names + others)
    heals(m, "after the reverts")


def moved(m, names):
    for name in names:
        stop(m, [name], any_stop())
        os.rename(m.path(name), m.path(name + "c"))
        system("cp", "-a", m.path(name + "c"), m.path(name))
        start(m, [name])
        expect(m.command("wait", "--machine", name, "--steady", "1s").returncode == 0, f"{name} did not come back on its copy")
    time.sleep(dice.choice([0, 3]))
    stop(m, m.originals, dice.choice(["power loss", "reboot"]))
    twins = names[:int(E("TWINS", 1))]
    discarded = [name + "c" for name in twins]
    start_copies(m, twins, discarded, ",".join(m.network(name) + ":7000" for name in discarded) + "," + m.addresses(m.originals))
    time.sleep(dice.choice([0, 12]))
    start(m, m.originals)
    time.sleep(10)
    heals(m, "with the discarded originals")


def former(m, _):
    old = m.originals
    take_images(m, old)
    m.originals = [m.add(m.pool(name)) for name in old]
    m.releases |= dict.fromkeys(m.originals, m.this)
    time.sleep(4)
    need(m.spotkv("drain", "--seed", m.addresses(m.originals), *old, seconds=80).returncode == 0, "the drain failed")
    stop(m, old, "power loss")
    time.sleep(dice.choice([1, 8]))
    m.cut(old)
    for name in old:
        revert(m.path(name), m.path(name + ".image"))
    for _ in range(dice.choice([1, 1, 3])):
        stop(m, [name for name in old if m.running(name)], "power loss")
        for name in old:
            m.node(name, *m.place[name], at=m.address[name], seeds=m.addresses(old + m.originals))
        m.note("the reverted machines", "elected" if within(20, lambda: m.healthy(seeds=m.addresses(old))) else "did not elect")
    down = dice.choice([[], m.originals[:2], m.originals, m.originals])
    stop(m, down, any_stop())
    m.heal()
    time.sleep(dice.choice([0, 12]))
    for name in down:
        start(m, [name])
        time.sleep(dice.choice([0, 0, 3]))
    time.sleep(dice.choice([3, 20]))
    m.note(m.health())
    stop(m, old, "power loss")
    heals(m, "once the reverted machines are stopped")


def story():
    this, play = lib._binary, dice.choice([beside, beside, beside, instead, instead, reverted, moved, former])
    play = globals()[E("STORY", play.__name__)]
    say("seed", SEED, play.__name__)
    if E("UPGRADE"):
        lib._binary = shutil.which(E("LAST_SPOTKV", ""))
        need(lib._binary, "LAST_SPOTKV must name the last release")
    m = Cells(8, founding=("--cell-machines", 0), pools=POOLS[:dice.choice([5, 6])], gateways=2)
    m.originals, m.this = m.machines(), this
    m.releases = dict.fromkeys(m.originals, lib._binary)
    m.traffic("-carts", 300, "-scale", 0.3)
    lib._binary = m.binary = this
    order = dice.sample(m.originals, len(m.originals))
    names = order[:int(E("DISKS", dice.choice([1, 2, 3, 3, 4, 6, 6])))]
    try:
        upgrade(m, order[:dice.randint(0 if play in (reverted, former) else len(names), len(order))])
        if not CONTROL:
            play(m, names)
        upgrade(m, m.originals)
        heals(m, "in the end")
    finally:
        m.keep()
    return f"seed {SEED}, {play.__name__} with {len(names)}: {m.verdict()}"


check(story, private=True)
