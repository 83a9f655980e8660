"""A follower has copied 60,000 keys, and must copy them again. It is lost with its source during that second copy.

Right: after `--abandon` the cluster still has every key.
Control: nothing is lost, and the second copy ends. The keys that the source deleted during the break must then be gone.
"""
from following import Follower, Server, expect_same
from lib import *

KEYS = 60000


def play(*method):
    fleet, client = small_cluster(8)
    with fleet:
        source = Server(fleet, "--notify-keyspace-events", "EA")
        need(source.ask("DEBUG", "POPULATE", KEYS, "key", 500) == "OK", "the source was not filled")
        follower = Follower(fleet, "--follow", source.url, *method).start()
        follower.catch_up()
        follower.kill()
        source.ask("DEL", *(f"key:{i}" for i in range(100)))
        source.ask("MSET", *(word for i in range(200) for word in (f"added:{i}", "new")))
        follower.start("--afresh")
        if CONTROL:
            follower.catch_up()
            return f"{expect_same(fleet, [source])} keys are the source's"

        added = [f"added:{i}" for i in range(200)]
        begun = lambda: client("EXISTS", "key:500") == 0 or client("EXISTS", *added) != 0
        need(within(60, begun, pause=0.001), "the second copy did not begin")
        follower.kill()
        source.kill()
        done = follower.beside("--abandon")
        need(done.returncode == 0, f"the follow was not abandoned: {done.stderr}")
        left = sum(client.insist("EXISTS", *(f"key:{i}" for i in range(at, at + 100))) for at in range(100, KEYS, 100))
        expect(left == KEYS - 100, f"{left} of {KEYS - 100} keys are left")
        return f"all {left} keys are left"


check(lambda: every_case({"events": lambda: play("--events"), "psync": play}))
