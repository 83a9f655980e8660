"""A voter that wakes from a pause and reaches no other node serves sessions that have long expired.

Five machines. Sessions get a lifetime of 7 s. The nodes then lose each other for 13 s, while the gateway still reaches them all, so reads go on.
One node is paused for the first 9 s. Readers begin once the sessions have been over for 5 s.
Right: every read gives nil or an error. Wrong: one gives a session.

CONTROL=1 pauses nothing.
"""
from cells import *

ROUNDS, LIFE, PAUSE, READ_AT = int(E("ROUNDS", 3)), 7, 9, 12


def story():
    m = Cells(8, founding=(), pools=["a1", "b1", "c1", "b2", "c2"])
    victim, late, rounds = m.machines("a")[0], [], 0  # it is in the gateway's zone
    for i in range(ROUNDS):
        need(within(40, m.healthy), "the cluster is not healthy")
        time.sleep(2)
        keys, client = [f"session:{i}:{k}" for k in range(32)], m.client()
        readers = [m.client(name="shop") for _ in keys]
        need(client.pipeline([("SET", key, "ann", "EX", LIFE) for key in keys]) == ["OK"] * len(keys), "the sessions were not saved")
        saved, seen = time.monotonic(), []
        system("nft", "add element ip t cut { %s }" % ", ".join(f"{m.ip[a]} . {m.ip[b]}" for a in m.machines() for b in m.machines() if a != b))
        if not CONTROL:
            m.freeze(victim)
            time.sleep(PAUSE)
            m.wake(victim)
        time.sleep(saved + READ_AT - time.monotonic())

        def read(reader, key):
            began = time.monotonic()
            if reader("GET", key) == b"ann":
                seen.append(began - saved - LIFE)
        threads = [threading.Thread(target=read, args=pair, daemon=True) for pair in zip(readers, keys)]
        [t.start() for t in threads]
        time.sleep(1)
        m.heal()
        [t.join(30) for t in threads]
        say(f"round {i}: {len(seen)} of {len(keys)} expired sessions were served")
        late, rounds = late + seen, rounds + bool(seen)
    expect(not late, f"in {rounds} of {ROUNDS} rounds, {len(late)} reads that began {min(late, default=0):.1f} s or more after a session's end gave the session")
    return "no expired session was served"


check(story, private=True)
