#!/usr/bin/env python3
"""takeover-and-order-model.py SEEDS: a model-made check of the quiet path in takeover-and-order.md.

A shard is one linearizable store with locks, which is what its log gives through elections. Every message takes a random time.
One order must explain every reply, real time and each connection's order. It then plants each bug, and says where that is caught.
Not modelled: a dead gateway, `recover`, splits, expiry, and the crowded path.
"""
import graphlib
import heapq
import itertools
import random
import sys
from collections.abc import Generator
from dataclasses import dataclass, field

BUGS = ["every_read_counts_as_old", "counter_from_the_reply", "release_before_the_reads", "later_reads_beside_the_tries",
        "two_writes_without_locks", "reads_pass_locks", "lone_write_beside_the_reads"]
KEYS, CLIENTS, LENGTH = 5, 5, 120

# A process yields a time to sleep, or a list of processes to run side by side.
Process = Generator[float | list["Process"], None, None]


@dataclass(eq=False)
class Command:
    key: int
    write: bool
    start: float
    end: float = 0
    saw: "Command | None" = None
    old: bool = False


@dataclass
class Shard:
    writes: list[Command] = field(default_factory=list)
    lock: object = None


class Run:
    def __init__(self, seed: int, bug: str = "") -> None:
        self.random, self.bug, self.now = random.Random(seed), bug, 0.0
        self.shards = [Shard() for _ in range(KEYS)]
        self.due: list = []
        self.serial = itertools.count()
        self.connections: list[list[Command]] = [[] for _ in range(CLIENTS)]

    def hop(self) -> float:
        return self.random.expovariate(1) * (10 if self.random.random() < 0.15 else 1)

    def unlocked(self, shard: Shard) -> Process:
        while shard.lock is not None:
            yield self.hop()

    def read(self, command: Command, heard: list[int]) -> Process:
        shard = self.shards[command.key]
        yield self.hop()
        if self.bug != "reads_pass_locks":
            yield [self.unlocked(shard)]
        command.saw = shard.writes[-1] if shard.writes else None
        counter = len(shard.writes) if self.bug == "counter_from_the_reply" else heard[command.key]
        command.old = len(shard.writes) <= counter or self.bug == "every_read_counts_as_old"
        yield self.hop()

    def reads(self, commands: list[Command]) -> Process:
        """Reads side by side. Those behind a value that is newer than the round are read again."""
        while commands:
            heard = [max(len(shard.writes) - self.random.choice([0, 0, 1]), 0) for shard in self.shards]
            yield [self.read(command, heard) for command in commands]
            fresh = [i for i, command in enumerate(commands) if not command.old]
            commands = commands[fresh[0] + 1:] if fresh else []

    def write(self, command: Command) -> Process:
        shard = self.shards[command.key]
        yield self.hop()
        while shard.lock is not None:
            yield self.hop()
        shard.writes.append(command)
        yield self.hop()

    def take_lock(self, command: Command, owner: object) -> Process:
        yield self.hop()
        shard = self.shards[command.key]
        if shard.lock is None:
            shard.lock = owner
        yield self.hop()

    def release(self, command: Command, owner: object, commit: bool) -> Process:
        yield self.hop()
        shard = self.shards[command.key]
        if shard.lock is owner:
            shard.lock = None
            if commit:
                shard.writes.append(command)

    def batch(self, commands: list[Command]) -> Process:
        writes = [command for command in commands if command.write]
        first = commands.index(writes[0]) if writes else len(commands)
        before, after = commands[:first], [command for command in commands[first:] if not command.write]
        if len(writes) == 1 and self.bug == "lone_write_beside_the_reads":
            yield [self.reads(before), self.write(writes[0])]
            yield [self.reads(after)]
        elif len(writes) < 2 or self.bug == "two_writes_without_locks":
            yield [self.reads(before)]
            yield [self.write(command) for command in writes]
            yield [self.reads(after)]
        else:
            yield [self.locked_batch(before, writes, after)]

    def locked_batch(self, before: list[Command], writes: list[Command], after: list[Command]) -> Process:
        """A read that meets a lock while its batch holds others could deadlock, so the batch gives those back."""
        while True:
            owner = object()
            early = before + after if self.bug == "later_reads_beside_the_tries" else before
            done: list[bool] = []
            yield [self.take_lock(command, owner) for command in writes] + [self.within_patience(early, done)]
            held = all(self.shards[command.key].lock is owner for command in writes)
            if held and all(done) and self.bug == "release_before_the_reads":
                for command in writes:
                    self.spawn(self.release(command, owner, True))
                yield [self.reads(after)]
                return
            if held and all(done) and early is before:
                yield [self.within_patience(after, done)]
            commit = held and all(done)
            releases = [self.release(command, owner, commit) for command in writes]
            if commit:
                for release in releases:  # the client does not wait for these
                    self.spawn(release)
                return
            yield releases
            yield 5 * self.hop()

    def within_patience(self, commands: list[Command], done: list[bool]) -> Process:
        copies = [Command(command.key, False, 0) for command in commands]
        ended: list[bool] = []
        self.spawn(self.reads(copies), lambda: ended.append(True))
        until = self.now + 20
        while not ended and self.now < until:
            yield 0.2
        done.append(bool(ended))
        for command, copy in zip(commands, copies):
            command.saw = copy.saw

    def client(self, sent: list[Command]) -> Process:
        while self.now < LENGTH:
            keys = self.random.sample(range(KEYS), self.random.randint(1, 4))
            commands = [Command(key, self.random.random() < 0.4, self.now) for key in keys]
            sent += commands
            yield [self.batch(commands)]
            for command in commands:
                command.end = self.now
            yield self.hop() / 4

    def spawn(self, process: Process, then=lambda: None) -> None:
        step = next(process, None)
        if step is None:
            then()
        elif isinstance(step, list):
            left = [len(step) + 1]

            def one_done() -> None:
                left[0] -= 1
                if left[0] == 0:
                    self.spawn(process, then)
            for child in step:
                self.spawn(child, one_done)
            one_done()
        else:
            heapq.heappush(self.due, (self.now + step, next(self.serial), process, then))

    def holds(self) -> bool:
        for sent in self.connections:
            self.spawn(self.client(sent))
        while self.due:
            self.now, _, process, then = heapq.heappop(self.due)
            self.spawn(process, then)

        order: graphlib.TopologicalSorter[Command] = graphlib.TopologicalSorter()
        commands = list(itertools.chain(*self.connections))
        for chain in self.connections + [shard.writes for shard in self.shards]:
            for earlier, later in itertools.pairwise(chain):
                order.add(later, earlier)
        for command in commands:
            order.add(command, *(other for other in commands if other.end < command.start))
            if not command.write:
                writes = self.shards[command.key].writes
                seen = writes.index(command.saw) + 1 if command.saw else 0
                order.add(command, *writes[max(seen - 1, 0):seen])
                for overwrite in writes[seen:seen + 1]:
                    order.add(overwrite, command)
        try:
            order.prepare()
        except graphlib.CycleError:
            return False
        return True


if __name__ == "__main__":
    seeds = range(int(sys.argv[1]))
    print("violations:", [seed for seed in seeds if not Run(seed).holds()][:10])
    for planted in BUGS:
        print(planted, next((seed for seed in seeds if not Run(seed, planted).holds()), "NOT CAUGHT"), flush=True)
