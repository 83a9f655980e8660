#!/usr/bin/env python3
"""The audit's pipelines, of 1 to 200 commands on shared keys, come through four gateways while shards split and things fail.

    MODE      what happens, as a list: gateways (killed, frozen or stopped), nodes (killed or frozen), twitch (any process, for up to 0.3 s),
              away (three nodes at once), crash (of all), wave, cell (one is added), upgrade (from LAST_SPOTKV), feed (a consumer must end with the same keys)
    SECONDS_  for how long (30)     GATEWAY_FLAGS, NODE_FLAGS  more settings

Right: one order of all commands explains every reply, each write applies once, and the cluster heals. The control has no faults.
"""
import lib
from feeds import *

E = os.environ.get
MODES, SECONDS = [] if CONTROL else E("MODE", "gateways,nodes,twitch").split(","), int(E("SECONDS_", 30))
NEW, OLD = lib._binary, shutil.which(E("LAST_SPOTKV", ""))


class Troubles:
    def __init__(self):
        self.fleet = Fleet("--term-notice", "15s", *E("NODE_FLAGS", "").split())
        self.ports, self.numbers = [free_port() for _ in range(4)], iter(range(1000))
        self.over, self.starting, self.one_at_a_time, self.failures = threading.Event(), threading.RLock(), threading.Lock(), []
        self.old, self.leaving = set(), set()
        if "upgrade" in MODES:
            need(OLD, "LAST_SPOTKV must name the last release")
            self.old = {"g0", "g1", *(f"n{i}" for i in range(7))}
        self.add(7)
        with self.starting:
            lib._binary = OLD if self.old else NEW
            self.fleet.found(8, "--split-mb", 1, "--cell-machines", 6 if "cell" in MODES else 144)
            lib._binary = NEW
        for g in range(4):
            self.start(f"g{g}")
            need(within(30, lambda: Client(self.ports[g])("GET", "nothing") is None), "a gateway does not serve")

    def start(self, name):
        with self.starting:
            lib._binary = OLD if name in self.old else NEW
            if name[0] == "g":
                self.fleet.start(name, "gateway", "--listen", f"127.0.0.1:{self.ports[int(name[1])]}", "--seed", self.fleet.addresses(self.nodes_up()),
                                 *E("GATEWAY_FLAGS", "").split())
            elif name in self.fleet.address:
                self.fleet.restart(name)
            else:
                self.fleet.seeds = self.fleet.addresses(self.nodes_up()[:3])
                self.fleet.spot([int(name[1:])], pools=7)
            lib._binary = NEW

    def nodes_up(self):
        with self.starting:
            return [name for name in self.fleet.awake() if name not in self.leaving]

    def add(self, count):
        for _ in range(count):
            self.start(f"n{next(self.numbers)}")

    def healthy(self):
        return self.fleet.healthy(seeds=self.fleet.addresses(self.nodes_up()))

    def heal(self):
        expect(within(70, self.healthy), f"70 s after a fault, {self.fleet.health()}")

    def pause(self, names, seconds):
        self.fleet.send(signal.SIGSTOP, *names)
        time.sleep(seconds)
        self.fleet.send(signal.SIGCONT, *names)

    def bounce(self, names, by=signal.SIGKILL):
        say(f"{time.time() % 1000:.3f}", by.name, *names)
        for name in names:
            expect(self.fleet.running(name), f"{name} ended by itself: {log_of(self.fleet, name)[-3000:]}")
        self.fleet.send(by, *names)
        for name in names:
            self.fleet.processes[name].wait(60)
        for name in names:
            self.start(name)

    def gateways(self):
        name, way = f"g{random.randrange(4)}", random.randrange(5)
        if way < 3:
            self.pause([name], random.choice([0.3, 0.6, 0.9, 1, 1.1, 1.3, 2, 4]))
        else:
            self.bounce([name], signal.SIGKILL if way == 3 else signal.SIGTERM)

    def nodes(self):
        with self.one_at_a_time:
            names = random.sample(self.nodes_up(), random.randint(1, 2))
            if random.random() < 0.5:
                self.pause(names, random.uniform(0.2, 3))
            else:
                self.bounce(names)

    def twitch(self):
        for _ in range(20):
            self.pause([random.choice([*self.nodes_up(), "g0", "g1", "g2", "g3"])], random.uniform(0, random.choice([0.005, 0.02, 0.06, 0.3])))
            time.sleep(random.uniform(0, 0.06))

    def away(self):
        with self.one_at_a_time:
            self.pause(random.sample(self.nodes_up(), 3), random.uniform(1, 5))
        self.over.wait(3)

    def crash(self):
        self.over.wait(5)
        with self.one_at_a_time:
            self.bounce(self.nodes_up())
            self.heal()

    def wave(self):
        with self.one_at_a_time:
            self.heal()
            names = random.sample(self.nodes_up(), 3)
            self.leaving.update(names)
            self.fleet.send(signal.SIGTERM, *names)
            self.add(3)
            need(within(40, lambda: not any(map(self.fleet.running, names))), "nodes outlived their notice")

    def cell(self):
        self.over.wait(5)
        self.add(7)
        self.over.wait()

    def upgrade(self):
        for name in self.nodes_up():
            with self.one_at_a_time:
                self.old.remove(name)
                self.bounce([name], signal.SIGUSR1)
                self.heal()

        def risen():
            try:
                return format_of(Client(self.ports[3])) >= 8
            except TypeError:  # the gateway is being restarted
                return False
        expect(within(60, risen), "the format did not rise")
        say(f"{time.time() % 1000:.3f} the format rose")
        time.sleep(SECONDS / 2)
        self.over.set()

    def repeat(self, fault):
        try:
            while not self.over.wait(random.uniform(0.3, 2)):
                fault()
        except BaseException as e:
            self.failures.append(e)
            self.over.set()


def story():
    troubles = Troubles()
    fleet, audit = troubles.fleet, E("AUDIT_TEST") or troubles.fleet.path("audit.test")
    if not E("AUDIT_TEST"):
        system("go", "-C", os.path.dirname(os.path.abspath(__file__)), "test", "-c", "-o", audit, "../../audit")
    feed = Feed(fleet)
    if "feed" in MODES:
        feed.ship()
        feed.await_base()
    recorder = subprocess.Popen([audit, "-test.v", "-test.run", "TestPipelinesThroughGivenGateways"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                env={**os.environ, "SPOTKV_AUDIT_GATEWAYS": ",".join(f"127.0.0.1:{port}" for port in troubles.ports)})
    recorder.ends_by = signal.SIGKILL
    lib._processes.append(recorder)
    threads = [threading.Thread(target=troubles.repeat, args=(getattr(troubles, mode),), daemon=True) for mode in MODES if mode != "feed"]
    with Load(troubles.ports[3], [lambda: ("SET", f"growth:{random.random()}", os.urandom(8 << 10).hex())], pause=0.04):
        for thread in threads:
            thread.start()
        troubles.over.wait(None if "upgrade" in MODES else SECONDS)
        troubles.over.set()
        for thread in threads:
            thread.join()
    for failure in troubles.failures:
        raise failure
    troubles.heal()
    said = recorder.communicate()[0]
    say(said)
    for name in fleet.processes:
        expect("\npanic:" not in (log := log_of(fleet, name)) and "\nfatal error:" not in log, f"{name} crashed: {log[log.find('panic:'):][:2000]}")
    expect(recorder.returncode == 0, said.partition("given_test.go")[2][:300] or said[-300:])
    expect("do not understand" not in said, "a gateway of the last release could not understand a node")
    if "feed" in MODES:
        consumer = Consumer(feed)
        expect((done := consumer.catch_up()).returncode == 0, f"`changes` said {done.stderr[-300:]}")
        expect_same(contents(Client(troubles.ports[0])), contents(consumer.valkey), "the consumer's copy")
    return f"one order explains every reply, and {fleet.health()}"


check(story)
