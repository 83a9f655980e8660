"""A worker pops a job while its shard's followers stand still for 4 s, beside a restore of other keys, and again after that was killed.

The gateway repeats the pop under a hidden token. Right: the worker gets the job, or the job stays in the queue. `control` runs no restore.
"""
import os
import threading

from lib import CONTROL, Client, check, every_case, expect, need, small_cluster, within

QUEUE = "rq:queue:default"


def pop_in_a_stall(fleet, client):
    need(client.insist("RPUSH", QUEUE, "job") == 1, "the job was not queued")
    worker = Client(client.port, timeout=60, patient=True)
    worker("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    worker("EXISTS", "rq:workers")
    followers = fleet.voters(QUEUE)[1:]
    fleet.freeze(*followers)
    timer = threading.Timer(4, fleet.wake, followers)
    timer.start()
    reply = worker("BLPOP", QUEUE, 30)
    timer.join()
    left = client.insist("LLEN", QUEUE)
    client.insist("DEL", QUEUE)
    finding = f"the worker's BLPOP got {reply!r}, and the queue has {left} jobs"
    expect(reply == [QUEUE.encode(), b"job"] or left == 1, finding)
    return finding


def story():
    fleet, client = small_cluster(4)
    carts = [f"cart:{i}" for i in range(500)]
    need(all(client.insist("SET", cart, os.urandom(20000)) == "OK" for cart in carts), "the carts were not saved")
    need(fleet.command("backup", "--to", fleet.path("backup")).returncode == 0, "the backup failed")
    need(client("DEL", *carts) == len(carts), "the carts were not deleted")
    if not CONTROL:
        fleet.start("restore", "restore", "--seed", fleet.seeds, "--from", fleet.path("backup"), "--existing", "keep", "--match", "cart:*", "--rate-mb", 0.4)
        need(within(20, lambda: client.insist("DBSIZE") > 0), "the restore wrote nothing")

    def after_a_kill():
        if not CONTROL:
            need(fleet.running("restore"), "the restore ended too soon")
            fleet.kill("restore")
        need(within(40, fleet.healthy), "the cluster did not get healthy")
        return pop_in_a_stall(fleet, client)
    return every_case({"beside a restore": lambda: pop_in_a_stall(fleet, client), "after it was killed": after_a_kill})


check(story)
