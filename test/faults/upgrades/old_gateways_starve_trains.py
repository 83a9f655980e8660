#!/usr/bin/env python3
"""Every node is upgraded, and two of four gateways are. Pipelines on the same 120 keys come through all four. Nothing fails.

Right: no command fails, since the manual lets gateways be restarted "when it suits you".
The control has four new gateways. PREVIOUS_SPOTKV names the release ce999f9."""
import lib
from lib import *


def story():
    new, old = lib._binary, shutil.which(os.environ.get("PREVIOUS_SPOTKV", ""))
    need(old, "PREVIOUS_SPOTKV must name the release ce999f9")
    fleet, client = small_cluster(96)
    need(within(30, lambda: format_of(client) >= 6), "the format did not rise")
    ports = {name: free_port() for name in ("new1", "new2", "old1", "old2")}
    for name, port in ports.items():
        lib._binary = old if name.startswith("old") and not CONTROL else new
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.seeds)
        need(Client(port).insist("MSET", "a", 1, "b", 1) == "OK", f"{name} does not serve")
    calls, end = {name: [] for name in ports}, time.monotonic() + 15

    def work(name, depth):
        client = Client(ports[name])
        while (began := time.monotonic()) < end:
            replies = client.pipeline([(random.choice(["INCR", "GET"]), f"key{random.randrange(120)}") for _ in range(depth)])
            calls[name].append((time.monotonic() - began, replies))
    threads = [threading.Thread(target=work, args=(name, depth), daemon=True) for name in ports for depth in (4, 24, 24)]
    for t in threads:
        t.start()
    for t in threads:
        t.join()
    errors = [r for own in calls.values() for _, replies in own for r in replies if isinstance(r, Err)]
    served = ", ".join(f"{name} had {sum(len(r) for _, r in own)} commands (longest {max(took for took, _ in own):.2f} s)" for name, own in calls.items())
    expect(not errors, f"{len(errors)} failed ({''.join(errors[:1])}); {served}")
    return served


check(story)
