"""A client subscribes to 8,000 channels of 45 bytes with one tag, which keeps their messages in order. Their names take 360 kB.

Right: PUBSUB CHANNELS lists them. Wrong: it says that the reply is over 20 MiB. CONTROL=1 leaves the braces out."""
import os

import lib


def story():
    _, client = lib.small_cluster(4)
    names = [f"{'(shop)' if os.environ.get('CONTROL') else '{shop}'}:order:{i:032}".encode() for i in range(8000)]
    listener = lib.Client(client.port)
    lib.need(listener("SUBSCRIBE", *names)[2] == 1, "SUBSCRIBE failed")
    lib.expect((reply := client("PUBSUB", "CHANNELS")) == names, f"PUBSUB CHANNELS gave {reply!r:.100}")
    return "all channels were listed"


lib.check(story)
