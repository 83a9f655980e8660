"""A worker sends its heartbeat and its wait for a job in one pipeline. The heartbeat is answered. After 3 idle seconds it is restarted. There is no fault.

Right: the new worker's pipeline runs, and gets the job. Control: it comes 2.5 s later."""
from lib import *


def story():
    fleet = Fleet("--cloud", "none")
    fleet.spot(range(1, 6))
    fleet.found(4)
    client = fleet.gateway()
    save(client, {"x": 1})
    wrong = []
    for _ in range(3):
        with socket.create_connection(("127.0.0.1", client.port)) as first:
            first.sendall(pipeline := b"SET worker:alive 1 EX 60\r\nBLPOP jobs 30\r\n")
            need(first.recv(99) == b"+OK\r\n", "the heartbeat failed")
            time.sleep(3)
        time.sleep(2.5 if CONTROL else 0.5)
        client("RPUSH", "jobs", "job")
        with socket.create_connection(("127.0.0.1", client.port)) as second:
            second.sendall(pipeline)
            time.sleep(0.5)
            if not (replies := second.recv(999)).endswith(b"job\r\n"):
                wrong.append(replies)
        client("DEL", "jobs")
    expect(not wrong, f"{len(wrong)} of 3 new workers got {wrong[:1]}")
    return "each new worker got its job"


check(story)
