#!/usr/bin/env python3
"""A backup is checked from a bucket that is 70 ms away, as in another region: once by six nodes, and once by the command alone.

The mock is on this machine. A tunnel in the check's own network turns each packet round, and holds it for 35 ms.
Right: the six nodes take at most twice as long as the one command.
Control: the bucket is 2 ms away.
"""
import fcntl
import queue
import struct

from bucket import *


def mirror(delay):
    tunnel, held = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(tunnel, 0x400454CA, struct.pack("16sH", b"far", 0x1001))  # TUNSETIFF, with plain IP packets
    system("ip", "address", "add", "198.18.0.1/30", "dev", "far")
    system("ip", "link", "set", "far", "mtu", 9001, "txqueuelen", 10000, "up")

    def take():
        while packet := os.read(tunnel, 65536):
            if packet[0] >> 4 == 4:
                held.put((time.monotonic() + delay, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))

    def give():
        while True:
            due, packet = held.get()
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            os.write(tunnel, packet)

    for work in take, give:
        threading.Thread(target=work, daemon=True).start()


def story():
    mirror(0.001 if CONTROL else 0.035)
    fleet, client = small_cluster(6)
    save(client, {f"photo:{i}": os.urandom(100_000) for i in range(900)})
    bucket = Bucket(fleet, host="0.0.0.0")
    need(fleet.command("backup", "--to", "s3://shop/a", *bucket.flags).returncode == 0, "the backup failed")

    def verify(*flags):
        began = time.monotonic()
        done = fleet.spotkv("restore", "--verify-only", "--from", "s3://shop/a", "--s3-endpoint", bucket.url.replace("127.0.0.1", "198.18.0.2"), *flags, seconds=120)
        need(done.returncode == 0 and "this process" not in done.stderr, last_words(done))
        return time.monotonic() - began

    alone, nodes = verify(), verify("--seed", fleet.seeds)
    found = f"90 MB take the nodes {nodes:.1f} s, and the command alone {alone:.1f} s"
    expect(nodes < 2 * alone + 2, found)
    return found


check(story, private=True)
