"""Four of five voters are lost, and the survivor has a bad block. The operator runs `recover --discard-damaged`.

Right: only the keys near that block are gone, no hash is left in part, the counts agree, and the flags that the plan
prints bring the rest back from a backup without undoing later writes. Until then, backups are partial.
Control: the block is sound.
"""
import glob
import re

from lib import *

KEYS, FIELDS = 400, 20


def fill(client):
    for database in (2, 0):
        need(client.insist("SELECT", database) == "OK", "SELECT failed")
        for i in range(KEYS):
            fields = [word for field in range(FIELDS) for word in (field, os.urandom(600))]
            need(not isinstance(client.insist("HSET", f"cart{i}", *fields), Err), "HSET failed")


def missing(client):
    """Counts the keys that are gone. Each other must be whole, and DBSIZE must agree."""
    gone = 0
    for database in (2, 0):
        need(client.insist("SELECT", database) == "OK", "SELECT failed")
        sizes = [len(client.insist("HGETALL", f"cart{i}", seconds=40)) // 2 for i in range(KEYS)]
        expect(set(sizes) <= {0, FIELDS}, f"hashes have {set(sizes)} fields")
        counted = client.insist("DBSIZE")
        expect(counted == sizes.count(FIELDS), f"DBSIZE says {counted} for {sizes.count(FIELDS)} keys")
        gone += sizes.count(0)
    return gone


def story():
    fleet, client = small_cluster(1, nodes=5, memory_mb=64)
    fill(client)
    need(fleet.command("backup", "--to", fleet.path("before")).returncode == 0, "the backup failed")
    survivor, *lost = fleet.voters("cart1")
    fleet.kill(survivor, *lost)
    if not CONTROL:
        path = max(glob.glob(fleet.path(survivor) + "/replicas*/tables/*"), key=os.path.getsize)
        with open(path, "r+b") as table:
            table.seek(os.path.getsize(path) // 2)
            table.write(b"\x55\xaa\x55")
    fleet.restart(survivor)
    fleet.seeds = fleet.addresses([survivor])
    fleet.spot([6, 7, 8, 9])
    time.sleep(2)

    done = fleet.command("recover", *lost, "--accept-data-loss", "--nothing-else-runs", "--discard-damaged")
    say(done.stdout, done.stderr)
    need(done.returncode == 0, f"recover failed: {done.stderr}")
    expect(within(60, fleet.healthy), f"the shard does not heal: {fleet.health()}")
    gone = missing(client)
    expect(gone <= (0 if CONTROL else 10), f"one bad block cost {gone} of {2 * KEYS} keys")
    done_again = fleet.command("backup", "--to", fleet.path("after"))
    expect(done_again.returncode == (0 if CONTROL else 1), f"with {gone} keys gone a backup exited with {done_again.returncode}: {done_again.stderr}")
    if CONTROL:
        return "no key is gone"

    need(gone > 0, "the block held no live row")
    flags = re.search(r"--existing keep --hashes \S+", done.stdout)
    expect(flags, "the plan does not name what is lost")
    deleted = [i for i in range(0, KEYS, 100) if client.insist("DEL", f"cart{i}") == 1]
    restored = fleet.command("restore", "--from", fleet.path("before"), *flags[0].split())
    expect(restored.returncode == 0, f"the restore failed: {restored.stderr}")
    expect(missing(client) == len(deleted), "the restore did not bring back just the lost keys")
    whole = fleet.command("backup", "--to", fleet.path("restored"))
    expect(whole.returncode == 0, f"the restored shard has no backup: {whole.stderr}")
    return f"{gone} of {2 * KEYS} keys were lost, and restored"


check(story)
