#!/usr/bin/env python3
"""All five replicas get flipped bits, round after round, while keys are overwritten and deleted. Each must mend, and every voter's rows must be right."""
import glob, random, threading
from lib import *


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    names = fleet.awake()
    want = save(client, {f"k{i}": os.urandom(3000) for i in range(6000)})
    keys, stop, unknown = list(want), [], set()

    def write(c):
        while not stop:
            k, v = random.choice(keys), os.urandom(3000) if random.random() < .9 else None
            if isinstance(c("SET", k, v) if v else c("DEL", k), Err):
                unknown.add(k)
            want[k] = v
    t = threading.Thread(target=write, args=(Client(client.port),), daemon=True)
    t.start()
    logs = lambda text: [open(fleet.path(n + ".log")).read().count(text) for n in names]
    for _ in range(6):
        time.sleep(3)
        for n in names:
            try:
                path = max(glob.glob(fleet.path(n + "/replicas/tables/*")), key=os.path.getsize)
                with open(path, "r+b") as f:
                    f.seek(random.randrange(os.path.getsize(path)))
                    f.write(b"\x55\xaa\x55")
            except FileNotFoundError:
                pass
        time.sleep(5)
    stop.append(1)
    t.join()
    say("damaged", logs("a replica is damaged"), "mended", logs("mended a damaged"), "failed", logs("could not mend"), "deleted", logs("deleting a damaged"), "unsure keys", len(unknown))
    need(min(logs("mended a damaged")) > 0, "some node never mended")
    for n in names:
        c = fleet.gateway() if n == names[0] else c
        fleet.freeze(n)
        time.sleep(1)
        bad = [k for k in keys if k not in unknown and c.insist("GET", k) != want[k]]
        expect(not bad, f"{len(bad)} keys are wrong without {n}")
        fleet.send(signal.SIGCONT, n)
        time.sleep(1)
    return "every key is right"


check(story)
