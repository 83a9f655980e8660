#!/usr/bin/env python3
"""A restore into a cluster of 512 shards is over half done. Somebody sends FLUSHALL, and gives it up 50 ms later, as by
Ctrl-C or a library's timeout. By then it has emptied some shards. With more data it could be given up much later.

Right: the restore fails, as for any flush, or every key is there once it has exited with 0.
Control: the FLUSHALL is left to finish.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

TAGS, EACH = 6000, 100
KEYS = TAGS * EACH


def story():
    source, client = small_cluster(4, nodes=5)
    for tag in range(0, TAGS, 10):
        batch = [("MSET", *(w for i in range(EACH) for w in (f"{{{t}}}{i}", "placed"))) for t in range(tag, tag + 10)]
        need(set(client.pipeline(batch)) == {"OK"}, "an MSET failed")
    need(source.command("backup", "--to", source.path("backup")).returncode == 0, "the backup failed")
    source.kill(*source.processes)

    fleet, _ = small_cluster(512, nodes=5)
    client = fleet.gateway("--allow-flush")
    fleet.start("restore", "restore", "--seed", fleet.seeds, "--from", source.path("backup"), "--rate-mb", 1, "--parallel", 1)
    need(within(90, lambda: client.insist("DBSIZE") > KEYS // 2), "the restore did not get half way")
    with socket.create_connection(("127.0.0.1", client.port)) as flusher:
        flusher.sendall(b"*1\r\n$8\r\nFLUSHALL\r\n")
        if CONTROL:
            need(flusher.recv(99) == b"+OK\r\n", "FLUSHALL failed")
        time.sleep(0.05)
    need(fleet.running("restore"), "the restore ended too soon")
    code = fleet.processes["restore"].wait(90)
    with open(fleet.path("restore.log")) as log:
        said = log.read().splitlines()[-1]
    missing = KEYS - client.insist("DBSIZE")
    expect(code != 0 or not missing, f'the restore exits with 0 ("{said}"), and {missing} of {KEYS} keys are missing')
    return f"the restore exits with {code}: {said}"


check(story)
