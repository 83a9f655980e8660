"""CONSUMERS (1,000) clients wait in BLMOVE and XREADGROUP on GATEWAYS (8), and two subscribers on each. Meanwhile one pool gets notice,
another is lost without, a leader is frozen, and gateways are killed or stopped. The record must show no job lost or taken twice,
and no message missed, repeated or out of order. The full size is CONSUMERS=10000 GATEWAYS=64."""
import asyncio, collections, random, resource
from lib import *

CONSUMERS, GATEWAYS = int(os.environ.get("CONSUMERS", 1000)), int(os.environ.get("GATEWAYS", 8))
LISTS, STREAMS, CHANNELS = [f"{{list{i}}}" for i in range(5)], [f"stream{i}" for i in range(3)], ["news:a", "news:b"]


class Connection:
    """Never resends. It is opened again for the command after the one that found it broken."""

    def __init__(self, port):
        self.port, self.writer = port, None

    async def __call__(self, *words):
        try:
            if not self.writer:
                self.reader, self.writer = await asyncio.open_connection("127.0.0.1", self.port)
        except OSError:
            await asyncio.sleep(0.5)
            return Err("NOTAPPLIED not connected")
        self.writer.write(("*%d\r\n" % len(words) + "".join(f"${len(str(w))}\r\n{w}\r\n" for w in words)).encode())
        return await self.next()

    async def next(self):
        try:
            return await self._read()
        except (OSError, EOFError):
            self.writer.close()
            self.writer = None
            return Err("LOST")

    async def _read(self):
        line = (await self.reader.readuntil()).decode()
        kind, text = line[0], line[1:-2]
        if kind in "+-:":
            return {"+": str, "-": Err, ":": int}[kind](text)
        if text == "-1":
            return None
        if kind == "$":
            return (await self.reader.readexactly(int(text) + 2))[:-2].decode()
        return [await self._read() for _ in range(int(text))]


def outcome(reply):
    if not isinstance(reply, Err):
        return "saved"
    expect(reply.startswith(("NOTAPPLIED", "UNKNOWN", "LOST")), f"a client got {reply}")
    return "refused" if reply.startswith("NOTAPPLIED") else "unknown"


class Record:
    def __init__(self, ports):
        self.ports, self.producing = ports, True
        self.pushed, self.published = {}, {channel: [] for channel in CHANNELS}
        # For each consumer, the jobs that it was told of, and how many of its calls got no answer.
        self.told, self.unanswered = collections.defaultdict(list), collections.Counter()
        self.subscriptions = []

    def connect(self, number):
        return Connection(self.ports[number % len(self.ports)])

    async def produce(self, number):
        c = self.connect(number)
        while self.producing:
            job, queue = str(len(self.pushed)), random.choices(LISTS + STREAMS, [16, 4, 2, 1, 1, 8, 2, 1])[0]
            self.pushed[job] = "unknown"
            self.pushed[job] = outcome(await (c("LPUSH", queue, job) if queue in LISTS else c("XADD", queue, "*", "job", job)))
            await asyncio.sleep(random.expovariate(1 / 0.03))

    @staticmethod
    def places(number):
        """A consumer's queue and its own list. Those of the last list have another tag."""
        queue = (LISTS + STREAMS)[number // GATEWAYS % len(LISTS + STREAMS)]
        return queue, f"own:{number}" if queue == LISTS[-1] else f"{queue}:{number}"

    async def consume(self, number):
        c, (queue, own), seconds = self.connect(number), self.places(number), random.choice([0, 0, 0, 10])
        while True:
            if queue in LISTS:
                reply = await c("BLMOVE", queue, own, "RIGHT", "RIGHT", seconds)
            else:
                reply = await c("XREADGROUP", "GROUP", "g", own, "COUNT", 1, "BLOCK", 1000 * seconds, "STREAMS", queue, ">")
            if outcome(reply) != "saved":
                self.unanswered[number] += outcome(reply) == "unknown"
                await asyncio.sleep(random.random())
            elif reply is not None:
                self.told[number].append(reply if queue in LISTS else reply[0][1][0][1][1])
            expect(seconds or reply is not None, "a wait without a timeout got nil")

    async def publish(self, number):
        c, outcomes = self.connect(number), self.published[CHANNELS[number]]
        while self.producing:
            outcomes.append("unknown")
            outcomes[-1] = outcome(await c("PUBLISH", CHANNELS[number], len(outcomes) - 1))
            await asyncio.sleep(0.05)

    async def subscribe(self, number, *command):
        c = self.connect(number)
        while True:
            if outcome(await c(*command)) != "saved":
                continue
            channels = CHANNELS if command[0] == "PSUBSCRIBE" else command[1:]
            own = {channel: {"channel": channel, "from": len(self.published[channel]), "got": [], "broken": False} for channel in channels}
            self.subscriptions += own.values()
            while not isinstance(message := await c.next(), Err):
                own[message[-2]]["got"].append(int(message[-1]))
            for subscription in own.values():
                subscription["broken"] = number % len(self.ports) + 1

    async def left(self, c):
        groups = [(await c("XINFO", "GROUPS", stream))[0] for stream in STREAMS]
        return sum([await c("LLEN", queue) for queue in LISTS]) + sum(group[group.index("lag") + 1] for group in groups)

    async def judge_jobs(self, c):
        taken, unseen = collections.Counter(), 0
        for number in range(CONSUMERS):
            queue, own = self.places(number)
            if queue in LISTS:
                has = await c("LRANGE", own, 0, -1)
            else:
                has = [fields[1] for _, fields in (await c("XREADGROUP", "GROUP", "g", own, "STREAMS", queue, 0))[0][1]]
            told = self.told[number]
            expect([job for job in has if job in told] == told and len(has) <= len(told) + self.unanswered[number], f"{own} has {has}, and was told of {told}")
            taken.update(has)
            unseen += len(has) - len(told)
        for job, fate in self.pushed.items():
            expect(taken[job] in {"saved": [1], "refused": [0], "unknown": [0, 1]}[fate], f"job {job} was {fate}, and taken {taken[job]} times")
        return f"{dict(collections.Counter(self.pushed.values()))} jobs, none lost or taken twice; {unseen} taken with the reply lost"

    def judge_messages(self, restarted):
        for s in self.subscriptions:
            outcomes, got = self.published[s["channel"]], s["got"]
            expect(not s["broken"] or s["broken"] - 1 in restarted, "a subscriber of a gateway that ran on was disconnected")
            expect(len(set(got)) == len(got) and all(outcomes[n] != "refused" for n in got), f"a message came twice, or though refused: {got}")
            due, came = ([n for n in numbers if n >= s["from"] and outcomes[n] == "saved"] for numbers in (range(len(outcomes)), got))
            expect(came == (due[:len(came)] if s["broken"] else due), f"a subscriber got {came} of {due}")
        return f"{sum(len(s['got']) for s in self.subscriptions)} messages heard in order, none missed"


def story():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Fleet() as f:
        seeds = f.addresses(f.on_demand(range(3)))
        f.spot(range(12), pools=6)
        f.found(32)
        ports, restarted = [free_port() for _ in range(GATEWAYS)], set()

        def gateway(i):
            f.start(f"g{i}", "gateway", "--listen", f"127.0.0.1:{ports[i]}", "--seed", seeds, "--memory-mb", 256, GOMAXPROCS="2")

        def restart_gateways(seconds):
            for _ in range(seconds // 2):
                chosen = random.sample(range(GATEWAYS // 2), max(GATEWAYS // 32, 1))
                restarted.update(chosen)
                f.send(random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]), *[f"g{i}" for i in chosen])
                time.sleep(1)
                for i in chosen:
                    f.kill(f"g{i}")
                    gateway(i)
                time.sleep(1)

        def faults():
            time.sleep(5)
            f.send(signal.SIGTERM, "n0", "n6")
            restart_gateways(10)
            f.kill("n0", "n6")
            f.spot([12, 18], pools=6)
            restart_gateways(4)
            f.kill("n1", "n7")
            restart_gateways(8)
            need(within(60, f.healthy), "the cluster did not heal")
            leader = f.locate(LISTS[0])["leader"]
            f.freeze(leader)
            restart_gateways(6)
            f.wake(leader)
            need(within(60, f.healthy), "the cluster did not heal")

        async def run():
            r = Record(ports)
            c = r.connect(-1)
            waiters = [asyncio.create_task(r.consume(n)) for n in range(CONSUMERS)]
            waiters += [asyncio.create_task(r.subscribe(n, *words)) for n in range(GATEWAYS) for words in (("SUBSCRIBE", CHANNELS[0]), ("PSUBSCRIBE", "news:*"))]
            producers = asyncio.gather(*map(r.produce, range(32)), *map(r.publish, range(len(CHANNELS))))
            await asyncio.to_thread(faults)
            r.producing = False
            await producers
            ended = time.time()
            while left := await r.left(c):
                expect(time.time() < ended + 60, f"{left} jobs are left, a minute after the last was pushed")
                await asyncio.sleep(0.2)
            await asyncio.sleep(6)
            blocked = sum([int((await r.connect(n)("INFO", "clients")).split("blocked_clients:")[1].split()[0]) for n in range(GATEWAYS)])
            for task in waiters:
                if task.done():
                    task.result()
            return f"{blocked} of {CONSUMERS} consumers blocked on {GATEWAYS} gateways at the end; {await r.judge_jobs(c)}; {r.judge_messages(restarted)}"

        for i in range(GATEWAYS):
            gateway(i)
        need(within(30, lambda: all(Client(port)("PUBLISH", "up", 1) == 0 for port in ports)), "the gateways did not start")
        for stream in STREAMS:
            Client(ports[0]).insist("XGROUP", "CREATE", stream, "g", 0, "MKSTREAM")
        return asyncio.run(run())


check(story)
