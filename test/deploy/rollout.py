"""Installs the chart, replaces every pod by an upgrade that also turns backups on, and then asks to evict all nodes at once, as a consolidation might. Start it with `run`.

Right: no saved write is lost, every pod ends by itself within its grace period, and evictions and cuts of spot.replicas go one at a time.
With MB and MBIT set, there is so much data, and nodes copy at that rate.
Control: nodes are ready as soon as they have joined, so that pods go without waiting for the copies.
"""
import itertools
from pathlib import Path

from bucket import Bucket
from kubernetes import NAMESPACE, PODS, Kubernetes
from lib import *

CHART = "../../deploy/chart"
SPOT, ON_DEMAND, GATEWAYS = 6, 2, 2
MB, MBIT = int(os.environ.get("MB", 4)), os.environ.get("MBIT")
PATIENCE = 900


def start_machines(k8s):
    for i in range(SPOT + ON_DEMAND):
        labels = {"topology.kubernetes.io/zone": "abc"[i % 3], "node.kubernetes.io/instance-type": f"m{i // 3}.large"}
        k8s.add_machine(f"machine-{i}", labels | ({"spotkv-pool": f"pool-{i}"} if i < SPOT else {"karpenter.sh/capacity-type": "on-demand"}))
    for i in range(ON_DEMAND):
        k8s.create("/api/v1/persistentvolumes", f"volume-{i}", spec={"capacity": {"storage": "100Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}})


def make_secret(k8s, tools):
    for name in ("cluster.secret", "http.password", "shop.password"):
        tools.spotkv("secret", tools.path(name))
    tools.spotkv("secret", "--for-gateways-of", tools.path("cluster.secret"), tools.path("gateway.secret"))
    password = Path(tools.path("shop.password")).read_text().strip()
    Path(tools.path("users.acl")).write_text(f"user shop on >{password} ~* &* +@all\n")
    files = ("cluster.secret", "gateway.secret", "http.password", "users.acl")
    k8s.add_secret("spotkv", {f: Path(tools.path(f)).read_bytes() for f in files})
    k8s.add_secret("bucket", {"AWS_ACCESS_KEY_ID": b"mock", "AWS_SECRET_ACCESS_KEY": b"mock", "AWS_EC2_METADATA_DISABLED": b"true"})
    return password


class ServiceClient(Client):
    """Connects to any gateway that the service would choose."""

    def __init__(self, k8s, password):
        super().__init__(0)
        self.k8s, self.password = k8s, password

    def pipeline(self, commands):
        if not self.socket:
            gateway = random.choice([p for p in self.k8s.running("gateway") if p.ready and not p.deleted])
            self.socket = socket.create_connection((gateway.address, 6379), 60)
            self.file = self.socket.makefile("rb")
            super().pipeline([("AUTH", "shop", self.password), ("CLIENT", "SETNAME", "impatient")])
        return super().pipeline(commands)


def story():
    signal.alarm(2 * PATIENCE)
    tools = Fleet()
    k8s = Kubernetes(Path(tools.dir), Path(os.environ["IMAGE"]))
    start_machines(k8s)
    password = make_secret(k8s, tools)

    def settle(what, gone=(), meanwhile=lambda: None):
        def settled():
            expect(not k8s.faults, f"in the {what}, {k8s.faults}")
            meanwhile()
            pods = k8s.running("spot", "on-demand", "gateway")
            return len(pods) == SPOT + ON_DEMAND + GATEWAYS and all(p.ready and not p.deleted and p not in gone for p in pods)
        began = time.monotonic()
        expect(within(PATIENCE, settled), f"the {what} did not end")
        say(f"the {what} took {time.monotonic() - began:.0f} s")

    flags = json.dumps([f"--link-mbit={MBIT}"] * bool(MBIT) + ["--ready-when=joined"] * CONTROL)
    values = ["--set", f"cloud=none,allowPlaintext=true,spot.replicas={SPOT},onDemand.replicas={ON_DEMAND},gateway.replicas={GATEWAYS}", "--set-json", f"spot.args={flags},onDemand.args={flags}"]
    k8s.helm("install", "spotkv", CHART, *values, "--set", "image=spotkv:1")
    settle("installation")
    spot = f"/apis/apps/v1/namespaces/{NAMESPACE}/deployments/spotkv-spot"
    for path, replicas in itertools.product((spot, spot + "/scale"), (0, SPOT - 2, SPOT - 1, SPOT + 5)):
        allowed = k8s.call("PATCH", path + "?dryRun=All", {"spec": {"replicas": replicas}}) is not None
        expect(allowed == (replicas >= SPOT - 1), f"a change from {SPOT} to {replicas} spot pods at {path} was {'allowed' if allowed else 'refused'}")
    client, stop = ServiceClient(k8s, password), threading.Event()
    saved = save(client, {f"cart:{i}": os.urandom(10_000) for i in range(MB * 100)})

    def order():
        for n in itertools.takewhile(lambda _: not stop.wait(0.02), itertools.count()):
            if client("SET", key := f"order:{n}", value := os.urandom(50)) == "OK":
                saved[key] = value
            else:
                failed.append(key)

    failed, writer = [], threading.Thread(target=order, daemon=True)
    writer.start()
    before = k8s.running("spot", "on-demand", "gateway")
    bucket = Bucket(tools)
    backups = {"to": "s3://shop/all", "every": "1h", "credentialsSecret": "bucket", "args": [f"--s3-endpoint={bucket.url}"]}
    k8s.helm("upgrade", "spotkv", CHART, *values, "--set", "image=spotkv:2,spot.memoryMB=2048,spot.diskGB=60,onDemand.memoryMB=2048,gateway.memoryMB=512",
             "--set-json", "backup=" + json.dumps(backups))
    settle("upgrade", before)
    expect(within(PATIENCE, lambda: any(name.endswith("/manifest.json") for name in list(bucket.objects))), "no backup was made")

    def evict_all():
        for pod in nodes:
            if not pod.deleted:
                k8s.call("POST", f"{PODS}/{pod.name}/eviction", {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": pod.name}})
        expect(len(leaving := [p.name for p in nodes if p.deleted and p.is_alive()]) <= 1, f"{leaving} were evicted together")

    nodes = k8s.running("spot", "on-demand")
    settle("consolidation", nodes, evict_all)
    nodes = k8s.running("spot")
    expect(within(60, lambda: k8s.call("PATCH", spot, {"spec": {"replicas": SPOT - 1}})), "a cut by one was refused")

    def cut_again():
        allowed = [k8s.call("PATCH", path + "?dryRun=All", {"spec": {"replicas": SPOT - 2}}) for path in (spot, spot + "/scale")]
        expect(not any(allowed) or not all(p.is_alive() for p in nodes), "a second cut was allowed while the first one's pod still ran")
        return all(allowed)

    expect(within(PATIENCE, cut_again), "a second cut was never allowed")
    expect(writer.is_alive(), "at some moment no gateway took connections")
    stop.set()
    writer.join()
    pairs, step = list(saved.items()), 10 if MBIT else len(saved)  # a thin link cannot carry them all within one hold
    for at in range(0, len(pairs), step):
        expect_saved(client, dict(pairs[at:at + step]), 30, "after the consolidation")
    return f"all {len(saved)} saved writes are there, and {len(failed)} others got an error"


check(story, private=True)
