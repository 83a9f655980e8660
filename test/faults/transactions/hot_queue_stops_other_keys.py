#!/usr/bin/env python3
"""Orders on two hot keys come through GATEWAYS gateways, and 100 a second through the first. The nodes' hosts stutter, for 25 ms at a time.
Other clients of the first gateway send MGET and MSET on keys that nobody else uses, in shards that no order touches.

Right: those are answered within the hold (4 s and 2.5 s, with a second to spare), and are not refused for a queue at their keys.
A few exceptions pass, and so do refusals for an overload, since the machine may be busy.
CONTROL=1 sends them through a gateway that has no orders. STUTTER=0 leaves the nodes alone.
"""
import asyncio, collections, resource
from lib import *

E = os.environ.get
GATEWAYS, STUTTER, RATE, OTHERS = int(E("GATEWAYS", 100)), float(E("STUTTER", 25)), int(E("RATE", 100)), int(E("OTHERS", 150))
SECONDS = 20


async def offer(streams):
    """Each stream is (name, rate, ports, commands). Returns, by name, (seconds taken, first line of the reply) for each request."""
    idle, answers, began = collections.defaultdict(list), collections.defaultdict(list), time.monotonic()

    async def one(name, port, commands):
        if not idle[port]:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"CLIENT SETNAME impatient\r\n")
            await reader.readline()
        else:
            reader, writer = idle[port].pop()
        sent = time.monotonic()
        writer.write("".join(command + "\r\n" for command in commands).encode())
        for _ in commands:
            line = await reader.readline()
        for _ in range(int(line[1:]) if line.startswith(b"*") else 0):
            await reader.readline()
        answers[name].append((time.monotonic() - sent, line.decode().strip() if line[:1] in b"-" else "ok"))
        idle[port].append((reader, writer))

    async def stream(name, rate, ports, commands):
        tasks = []
        for n in range(rate * SECONDS):
            await asyncio.sleep(began + n / rate - time.monotonic())
            tasks.append(asyncio.create_task(one(name, random.choice(ports), commands())))
        await asyncio.gather(*tasks)
    await asyncio.gather(*(stream(*s) for s in streams))
    return answers


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    fleet, spare = small_cluster(12)
    keys, ports = fleet.key_of_each_shard(12), [free_port() for _ in range(GATEWAYS)]
    for port in ports:
        fleet.start(f"g{port}", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()))
    need(all(Client(port).insist("GET", "nothing") is None for port in ports), "a gateway does not serve")
    done, nodes = threading.Event(), fleet.awake()

    def stutter():
        while STUTTER and not done.is_set():
            fleet.send(signal.SIGSTOP, *nodes)
            time.sleep(random.uniform(0.5, 1.5) * STUTTER / 1000)
            fleet.send(signal.SIGCONT, *nodes)
            time.sleep(0.006)
    (thread := threading.Thread(target=stutter, daemon=True)).start()

    order = lambda: ["MULTI", f"INCR {{{random.choice(keys[2:6])}}}user{random.randrange(10**9)}", f"DECR {keys[0]}", f"DECR {keys[1]}", "EXEC"]
    pair = lambda: [f"{{{key}}}{random.randrange(10**9)}" for key in random.sample(keys[6:], 2)]
    own = [spare.port if CONTROL else ports[0]]
    answers = asyncio.run(offer([("orders", RATE, ports[:1], order), ("other gateways' orders", OTHERS, ports[1:], order),
                                 ("MGET", 10, own, lambda: ["MGET {} {}".format(*pair())]), ("MSET", 10, own, lambda: ["MSET {} 1 {} 1".format(*pair())])]))
    done.set()
    thread.join()
    for name, some in sorted(answers.items()):
        times = sorted(took for took, _ in some)
        say(f"{name}: median {times[len(times) // 2]:.2f} s, longest {times[-1]:.2f} s", collections.Counter(reply for _, reply in some).most_common(3))
    late = sum(took > hold + 1 for name, hold in (("MGET", 4), ("MSET", 2.5)) for took, _ in answers[name])
    both = answers["MGET"] + answers["MSET"]
    refused = sum("the same key" in reply or "keys together" in reply for _, reply in both)
    finding = f"of {len(both)} requests on keys and shards of their own, {refused} were refused for others' use of their keys, and {late} outlasted their hold. The longest took {max(both)[0]:.1f} s"
    expect(refused <= 10 and late <= 10, finding)
    return finding


check(story)
