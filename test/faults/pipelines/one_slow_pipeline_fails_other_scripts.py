"""Twenty clients of a second gateway each call one script of over 1 KiB by EVAL, on a key of their own, and never in a pipeline. At the first gateway,
a batch job pipelines the same script on other keys, and closes after 4 s. No node has a fault. With KILL=1 its gateway is killed instead.

Right: the twenty get no error, and their median stays under 100 ms. CONTROL=1 gives the batch job's script another first line.
"""
from lib import *

SCRIPT = "-- counts a call\n" + "-- a line of the library's own comments and code\n" * 25 + "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])"


def story():
    fleet, client = small_cluster(4)
    second = free_port()
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second}", "--seed", fleet.addresses(fleet.awake()))
    need(Client(second).insist("SET", "up", 1) == "OK", "the second gateway does not serve")
    script = ("-- another\n" if CONTROL else "") + SCRIPT
    with Load(second, [("EVAL", SCRIPT, 1, f"own{n}", 0) for n in range(20)]) as load:
        time.sleep(3)
        batch = Client(client.port, timeout=60)
        batch("PING")
        connection, began = batch.socket, time.monotonic()
        thread = threading.Thread(target=batch.pipeline, args=([("EVAL", script, 1, "batch", 200_000)] * 4000,), daemon=True)
        thread.start()
        time.sleep(4)
        need(thread.is_alive(), "the pipeline was too quick")
        if os.environ.get("KILL"):
            fleet.kill("gateway")
        else:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, b"\1\0\0\0\0\0\0\0")
            connection.shutdown(socket.SHUT_RDWR)
        time.sleep(70 if os.environ.get("KILL") else 6)
    seconds = {}
    for at, took, _ in load.calls:
        seconds.setdefault(int(at - began), []).append(took)
    slow = [second for second, times in seconds.items() if sorted(times)[len(times) // 2] > 0.1]
    errors = load.errors(began)
    finding = f"{len(errors)} of the others' own calls failed {errors[:1]}, and their median was over 100 ms in {len(slow)} seconds"
    expect(not errors and len(slow) < 5, finding)
    return finding


check(story)
