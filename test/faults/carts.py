"""Carts of JSON, which compress well, and a writer that knows what each key must hold."""
from lib import *


def cart(key, version, size=1500):
    r, items, length = random.Random(f"{key}/{version}"), [], 0
    while length < size:
        items.append(f'{{"dish":"dish-{r.randrange(40)}","restaurant":"place-{r.randrange(9)}","quantity":{r.randrange(4)},"price_cents":{r.randrange(3000)},"note":null}}')
        length += len(items[-1])
    return f'{{"key":"{key}","version":{version},"items":[{",".join(items)}]}}'.encode()


class Carts:
    """Every fifth key is noise, and a few are large. `versions` has what each key may hold: one version, or more after a write without an answer."""

    def __init__(self, client, count):
        self.client, self.keys, self.versions, self.serial = client, [f"cart:{i}" for i in range(count)], {}, 0

    @staticmethod
    def value(key, version):
        number = int(key.partition(":")[2])
        if version is None:
            return None
        if number % 5 == 4:
            return random.Random(f"{key}/{version}").randbytes(1500)
        return cart(key, version) * (200 if number % 1000 == 0 else 1)

    def write(self, keys):
        """Overwrites keys, and deletes one in twenty. Returns the errors."""
        errors = []
        for i in range(0, len(keys), 100):
            self.serial += 1
            batch = {key: None if random.randrange(20) == 0 else self.serial for key in keys[i:i + 100]}
            replies = self.client.pipeline([("SET", key, self.value(key, version)) if version else ("DEL", key) for key, version in batch.items()])
            for (key, version), reply in zip(batch.items(), replies):
                if not isinstance(reply, Err):
                    self.versions[key] = [version]
                    continue
                errors.append(reply)
                if not reply.startswith("NOTAPPLIED"):
                    self.versions.setdefault(key, [None]).append(version)
        return errors

    def churn(self, seconds):
        end, errors = time.monotonic() + seconds, []
        while time.monotonic() < end:
            errors += self.write(random.sample(self.keys, 100))
        return errors

    def check(self, when, client=None, seconds=30):
        for i in range(0, len(self.keys), 200):
            keys, end = self.keys[i:i + 200], time.monotonic() + seconds
            while keys:
                replies = dict(zip(keys, (client or self.client).pipeline([("GET", key) for key in keys])))
                for key, reply in replies.items():
                    allowed = self.versions.get(key, [None])
                    expect(isinstance(reply, Err) or any(reply == self.value(key, v) for v in allowed), f"{when}, {key} should have version {allowed}, and reads {reply!r:.60}")
                keys = [key for key in keys if isinstance(replies[key], Err)]
                expect(not keys or time.monotonic() < end, f"{when}, {keys[:1]} cannot be read: {[replies[key] for key in keys[:1]]}")


def table_files(fleet, name):
    return glob.glob(fleet.path(f"{name}/replicas/tables/*"))


def table_mb(fleet, name):
    return int(subprocess.run(["du", "-sm", fleet.path(f"{name}/replicas/tables")], capture_output=True).stdout.split()[0])
