"""A client sends MSET of three keys, and closes without the reply. Only then does a second connection to the same gateway send a script
that sets one of those keys without declaring it, and it gets OK. That connection is in use: it has a PING under way. There is no fault.

Right: the key ends with the script's value, since the close had reached the gateway before the script was sent.
CONTROL=1 has the script declare its key. With PAUSE=0.01 the gateway also stands still for that long, while both arrive.
"""
from lib import *

PAUSE, TRIALS = float(os.environ.get("PAUSE", 0)), 1500


def encode(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w.encode()) for w in words)


def story():
    fleet, client = small_cluster(4)
    keys = [f"order:{i}" for i in range(TRIALS)]
    for key in keys:
        earlier = encode("MSET", key, "old", key + ":total", "old", key + ":items", "old")
        later = encode("EVAL", "return redis.call('SET', ARGV[1], 'new')", *(("1", key) if CONTROL else ("0",)), key)
        first = socket.create_connection(("127.0.0.1", client.port))
        first.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        first.sendall(b"PING\r\n")
        need(first.recv(64) == b"+PONG\r\n", "no PONG")
        if PAUSE:
            fleet.send(signal.SIGSTOP, "gateway")
            time.sleep(PAUSE)
        client.socket.sendall(b"PING\r\n")
        first.sendall(earlier)
        first.close()
        client.socket.sendall(later)
        if PAUSE:
            fleet.send(signal.SIGCONT, "gateway")
        need((replies := [client._read(), client._read()]) == ["PONG", "OK"], f"the script's connection got {replies}")
    time.sleep(1)
    lost = [key for key in keys if client("GET", key) == b"old"]
    expect(not lost, f"{len(lost)} of {TRIALS} confirmed writes were overwritten by the earlier write of a closed connection, such as {lost[:1]}")
    return f"all {TRIALS} keys have the later, confirmed value"


check(story)
