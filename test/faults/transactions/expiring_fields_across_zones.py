#!/usr/bin/env python3
"""A script reads one field of a hash of sessions, and counts in a key of another shard. Some other field expires every 2 ms (EVERY).
What is sent to the counter's leader takes 3 ms (DELAY) longer than what is sent to the hash's, as in a farther zone. One client, no fault.

Right: every call is served.
Control: the fields expire an hour later.
"""
import queue
import sys

sys.dont_write_bytecode = True
from lib import *

EVERY, DELAY = int(os.environ.get("EVERY", 2)), float(os.environ.get("DELAY", 3))
FILL = "for i = ARGV[1] + 0, ARGV[1] + 499 do redis.call('hsetex', KEYS[1], 'pxat', string.format('%d', ARGV[2] + i * ARGV[3]), 'fields', 1, 'f' .. i, 1) end"
VISIT = "redis.call('incr', KEYS[2]) return redis.call('hget', KEYS[1], 'mine')"
delays = {}


def proxy(name, front, back):
    """Passes connections on, and delays what goes to the node."""
    def pump(source, target, delayed):
        held = queue.SimpleQueue()

        def drain():
            try:
                while (item := held.get())[1]:
                    time.sleep(max(item[0] - time.monotonic(), 0))
                    target.sendall(item[1])
                target.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass
        threading.Thread(target=drain, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                held.put((time.monotonic() + delayed * delays.get(name, 0), data))
        except OSError:
            pass
        held.put((0, b""))

    def serve(listener):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", back))
            except OSError:
                near.close()
                continue
            for ends in (near, far, True), (far, near, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pump, args=ends, daemon=True).start()
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", front)),), daemon=True).start()


def story():
    fleet = Fleet(memory_mb=512)
    for i in range(1, 6):
        front, back = free_port(), free_port()
        proxy(f"n{i}", front, back)
        fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", "--advertise", f"127.0.0.1:{front}", at=f"127.0.0.1:{back}")
        fleet.address[f"n{i}"] = f"127.0.0.1:{front}"
    fleet.found(8)
    client = fleet.gateway()
    near = fleet.voters("sessions")[0]
    counter = next(key for i in range(99) if fleet.voters(key := f"visits{i}")[0] != near)
    delays[fleet.voters(counter)[0]] = DELAY / 1000
    first = int(time.time() * 1000) + 3000 + CONTROL * 3_600_000
    for i in range(0, 30_000 // EVERY, 500):
        need(client("EVAL", FILL, 1, "sessions", i, first, EVERY) is None, "filling failed")
    need(client("HSETEX", "sessions", "EX", 9999, "FIELDS", 1, "mine", "here") == 1, "HSETEX failed")
    time.sleep(3)
    with Load(client.port, [("EVAL", VISIT, 2, "sessions", counter)]) as load:
        time.sleep(15)
    errors = load.errors()
    expect(not errors, f"{len(errors)} of {len(load.calls)} calls failed, and the longest took {load.longest():.2f} s: {errors[:1]}")
    return f"all {len(load.calls)} calls were served, the longest in {load.longest():.2f} s"


check(story)
