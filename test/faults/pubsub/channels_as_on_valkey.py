"""The story of channels_loses_messages.py is played on a gateway, and on a Valkey whose replies are delayed until a write takes as long. There is no fault.

Right: Valkey's consumer loses some, and the gateway's at most half as many again as Valkey's, and 15 for chance. CONTROL=1 lets no consumer end.
It needs valkey-server, channels, channels_redis and redis-py."""
import asyncio
import multiprocessing
import queue
import statistics

import lib
from channels_loses_messages import play
from lib import *
from valkeys import Valkey

lib.TIME_LIMIT = 400


def relay(listener, port, delay):
    """Passes bytes and closes on, each way after a delay."""
    def take(source, line):
        data = True
        while data:
            try:
                data = source.recv(65536)
            except OSError:
                data = b""
            line.put((time.monotonic() + delay.value, data))

    def give(line, sink):
        try:
            for due, data in iter(line.get, None):
                time.sleep(max(due - time.monotonic(), 0))
                if not data:
                    return sink.shutdown(socket.SHUT_WR)
                sink.sendall(data)
        except OSError:
            pass
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
        for source, sink in ends, ends[::-1]:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            line = queue.SimpleQueue()
            threading.Thread(target=take, args=[source, line], daemon=True).start()
            threading.Thread(target=give, args=[line, sink], daemon=True).start()


def write_time(client):
    def one():
        time.sleep(0.03)
        began = time.monotonic()
        need(isinstance(client("INCR", "n"), int), "a write failed")
        return time.monotonic() - began
    return statistics.median(one() for _ in range(100))


def story():
    def lost(port):
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            return pool.apply(run, [port])
    valkey, listener, forks = Valkey(), socket.create_server(("127.0.0.1", 0)), multiprocessing.get_context("fork")
    delay, distant = forks.Value("d", 0), Client(listener.getsockname()[1])
    relaying = forks.Process(target=relay, args=[listener, valkey.port, delay])
    relaying.start()
    try:
        lib._environment["GOMAXPROCS"] = "2"
        _, client = small_cluster(16)
        ours = theirs = 0
        for _ in range(3):
            took = write_time(client)
            delay.value = max(delay.value + (took - write_time(distant)) / 2, 0)
            ours, theirs = ours + lost(client.port), theirs + lost(distant.port)
    finally:
        relaying.kill()
    finding = f"of 1,800 messages, {ours} were lost through a gateway and {theirs} on Valkey, with writes of {took * 1000:.1f} ms"
    expect(theirs or CONTROL, finding)
    expect(ours <= 1.5 * theirs + 15, finding)
    return finding


def run(port):
    return asyncio.new_event_loop().run_until_complete(play(f"redis://127.0.0.1:{port}", not CONTROL))


if __name__ == "__main__":
    check(story)
