"""Two clients set notify-keyspace-events at the same time: one to Egx and one to E$. Both get OK. There is no fault.

Right: one setting holds for the whole cluster, so all of 200 SETs have an event or none, as CONFIG GET says.
Wrong: some shards keep one setting and some the other. CONTROL=1 sends them in turn."""
import os
import time

import lib


def story():
    lib._environment["GOMAXPROCS"] = "2"
    _, client = lib.small_cluster(16)
    other, listener = lib.Client(client.port), lib.Client(client.port)
    other("PING")
    for trial in range(1, 31):
        client.socket.sendall(b"CONFIG SET notify-keyspace-events Egx\r\n")
        first = os.environ.get("CONTROL") and client._read()
        lib.need(other("CONFIG", "SET", "notify-keyspace-events", "E$") == (first or client._read()) == "OK", "CONFIG SET failed")
        listener("SUBSCRIBE", "__keyevent@0__:set")
        lib.need(set(client.pipeline([("SET", f"k{i}", trial) for i in range(200)])) == {"OK"}, "a SET failed")
        time.sleep(1)
        events, reply = 0, listener("UNSUBSCRIBE")
        while reply[0] == b"message":
            events, reply = events + 1, listener._read()
        setting = client("CONFIG", "GET", "notify-keyspace-events")[1].decode()
        lib.expect(events == (200 if "$" in setting else 0), f"in trial {trial} the setting reads {setting}, and {events} of 200 SETs had an event")
    return "one setting held for all shards, 30 times"


lib.check(story)
