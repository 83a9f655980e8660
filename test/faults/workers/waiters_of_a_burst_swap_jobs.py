"""24 clients of one gateway wait for a list, 0.1 s apart, with commands of several kinds. One RPUSH adds 24 jobs. There is no fault.

Right: they get the jobs in the order in which they came. Control: all keys have one tag."""
import random
from concurrent.futures import ThreadPoolExecutor
from lib import *

COUNT, ROUNDS, OTHER = 24, 6, "{jobs}other" if CONTROL else "other"


def story():
    _, client = small_cluster(16)
    pool, waiters, draws = ThreadPoolExecutor(COUNT), [Client(client.port, timeout=30) for _ in range(COUNT)], random.Random(1)

    def case(kinds):
        for _ in range(ROUNDS):
            waits = []
            for i, waiter in enumerate(waiters):
                commands = [("BLMOVE", "jobs", f"{OTHER}{i}", "LEFT", "RIGHT"), ("BLPOP", OTHER, "jobs"), ("BLPOP", "jobs"), ("BLPOP", "jobs", OTHER)]
                waits.append(pool.submit(waiter, *draws.choice(commands[:kinds]), 20))
                time.sleep(0.1)
            need(client("RPUSH", "jobs", *range(COUNT)) == COUNT, "RPUSH failed")
            got = [int(reply[1] if isinstance(reply, list) else reply) for reply in (wait.result() for wait in waits)]
            expect(got == list(range(COUNT)), f"they got {got}")
        return "in order"
    return every_case({"BLMOVE": lambda: case(1), "all kinds": lambda: case(4)})


check(story)
