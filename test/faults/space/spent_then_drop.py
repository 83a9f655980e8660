#!/usr/bin/env python3
"""Another program fills one of five disks, once. Two other nodes are paused for 8 s. MB (100) MB are written; with REFILL=1 the program fills the disk again. A sixth machine then joins.

Right (storage.md): its shards replace the filled machine, which drops its replicas and gets their space back.
Control: no pause. That is another story, which is still open: see ailing_keeps_its_files.py.
"""
from lib import *
def story():
    fleet = Fleet(memory_mb=1024)
    os.mkdir(fleet.path("n5")); mount("-t", "tmpfs", "-o", "size=500m", "tmpfs", fleet.path("n5"))
    names = fleet.spot(range(1, 6))
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"cart{i}": os.urandom(100000) for i in range(1000)})
    time.sleep(3)
    def state():
        m = [m for m in fleet.status()["machines"] if m["name"]=="n5"]
        return [{k:x.get(k) for k in ("ailing","full","replicas","bytes")} for x in m], shutil.disk_usage(fleet.path("n5")).free>>20, os.path.exists(fleet.path("n5/replicas/reserve")), fleet.ended(), fleet.health()
    subprocess.run(["dd", "if=/dev/zero", f"of={fleet.path('n5/other')}", "bs=64k"], capture_output=True)
    time.sleep(4); say("filled", state())
    if not CONTROL:
        fleet.freeze("n3","n4"); time.sleep(8); fleet.wake("n3","n4"); time.sleep(4)
    say("paused", state())
    saved |= save(client, {f"more{i}": os.urandom(100000) for i in range(10*int(os.environ.get("MB",100)))})
    if os.environ.get("REFILL"): subprocess.run(["dd", "if=/dev/zero", f"of={fleet.path('n5/other2')}", "bs=64k"], capture_output=True)
    say("written", state())
    fleet.spot([6])
    ok = within(int(os.environ.get('WAIT',40)), lambda: state()[1] > 60, 2)
    say(state(), subprocess.run(["du","-sm",fleet.path("n5/replicas")],capture_output=True).stdout)
    expect_saved(client, saved, 10, "at the end")
    expect(ok, f"no space came back: {state()}")
    return "space came back"
check(story, private=True)
