"""A client sends SUBSCRIBE through one gateway and awaits no confirmation, as Celery does. Another publishes through a second gateway:
once just before, with its reply awaited, and once 20 ms after. For some of them the shard's leader stands still, or the first gateway does.

Right: no subscriber gets the earlier message, and each gets the later one once. `control` awaits the confirmation, and pauses nothing.
"""
import socket
import threading
import time

from lib import CONTROL, Client, check, every_case, expect, free_port, need, small_cluster


def story():
    fleet, first = small_cluster(1)
    second = Client(free_port())
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second.port}", "--seed", fleet.addresses(fleet.awake()))
    need(second.insist("GET", "nothing") is None, "the second gateway does not serve")

    def one(channel, paused, seconds, gap):
        listener = Client(first.port)
        need(listener("PING") == "PONG", "the first gateway does not serve")
        need(second.insist("PUBLISH", channel, "earlier") == 0, "a PUBLISH failed")
        paused = [] if CONTROL else paused()
        timer = threading.Timer(seconds, fleet.wake, paused)
        if paused:
            fleet.freeze(*paused)
        timer.start()
        listener.socket.sendall(f"SUBSCRIBE {channel}\r\n".encode())
        time.sleep(0.5 if CONTROL else gap)
        count = second("ONCE", channel, "PUBLISH", channel, "later")
        count = count if isinstance(count, int) else second.insist("ONCE", channel, "PUBLISH", channel, "later")
        timer.join()
        try:
            need(listener._read()[0] == b"subscribe", "SUBSCRIBE failed")
            second.insist("PUBLISH", channel, "last")
            heard = list(iter(lambda: listener._read()[2], b"last"))
        except socket.timeout:
            heard = "nothing"
        listener.socket.close()
        expect(heard == [b"later"], f"on {channel} it heard {heard}")
        return count == 0

    def case(name, times, paused, seconds, gap=0.02):
        overtook = sum(one(f"{name}{i}", paused, seconds, gap) for i in range(times))
        return f"{overtook} of {times} messages overtook the SUBSCRIBE, and came"
    return every_case({
        "in the calm": lambda: case("calm", 100, list, 0),
        "a paused leader": lambda: case("leader", 8, lambda: fleet.voters("any")[:1], 1),
        "a paused gateway": lambda: case("gateway", 5, lambda: ["gateway"], 0.5, gap=0.1),
    })


check(story)
