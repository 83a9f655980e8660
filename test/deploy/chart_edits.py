"""Installs release 0.9's chart, moves to today's, and upgrades that with each of its values changed in turn. No machine runs the pods: rollout.py does that.

Right: each upgrade is applied whole, or is refused before anything has changed. A value that has no edit here is an error.
"""
from pathlib import Path

import yaml
from kubernetes import NAMESPACE, Kubernetes
from lib import *

CHART = os.environ.get("CHART", "../../deploy/chart")
INSTALLED = {"image": "spotkv:1", "cloud": "aws", "allowPlaintext": True}
PLACED = {"nodeSelector": {"team": "shop"}, "tolerations": [], "args": ["--log-level=debug"]}
# These are made one after the other, and each stays.
WORK = [("image", "spotkv:2"), ("cloud", "gcp"), ("imagePullSecrets", [{"name": "registry"}]), ("secret", "same"), ("httpTLSSecret", "tls"),
        ("gateway.tlsSecret", "tls"), ("allowPlaintext", False), ("found", False), ("spot.replicas", 14), ("spot.replicas", 13), ("spot.diskGB", 50),
        ("onDemand.replicas", 6), ("gateway.replicas", 1), ("backup.to", "s3://shop/all"), ("backup.every", "30m"), ("backup.keep", 3),
        ("backup.serviceAccountAnnotations", {"eks.amazonaws.com/role-arn": "role"}), ("backup.credentialsSecret", "tls"),
        ("monitoring.enabled", True), ("monitoring.labels", {"release": "prometheus"}),
        *((f"{role}.{name}", value) for role in ("spot", "onDemand", "gateway") for name, value in {**PLACED, "cpu": "1500m", "memoryMB": 2000}.items()),
        *((f"backup.{name}", value) for name, value in PLACED.items())]
# Each of these comes with a change to the gateways, which Helm would apply first.
REFUSED = [({"onDemand.diskGB": 200}, "in place"), ({"onDemand.storageClass": "fast"}, "in place"), ({"spot.replicas": 6}, "one node at a time"),
           ({"onDemand.replicas": 2}, "one node at a time"), ({"spot.replicas": 11, "onDemand.replicas": 4}, "one node at a time"),
           ({"spot.replicas": 11, "image": "spotkv:3"}, "an upgrade of its own"), ({"secret": "other"}, "another cluster.secret"),
           ({"secret": "missing"}, "no Secret"), ({"httpTLSSecret": "missing"}, "no Secret"), ({"allowPlaintext": False}, "in the clear")]


def story():
    signal.alarm(1800)
    root = Path(Fleet().dir)
    system("sh", "-c", f"git -C ../.. archive 0165adb7 deploy/chart | tar -xC {root}")
    k8s = Kubernetes(root, Path(os.environ["IMAGE"]))
    for name, content in {"spotkv": b"one", "same": b"one", "other": b"two", "tls": b""}.items():
        k8s.add_secret(name, {"cluster.secret": content})
    for kind in "PodMonitor", "PrometheusRule":
        version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}}
        k8s.create("/apis/apiextensions.k8s.io/v1/customresourcedefinitions", f"{kind.lower()}s.monitoring.coreos.com",
                   spec={"group": "monitoring.coreos.com", "scope": "Namespaced", "names": {"kind": kind, "plural": kind.lower() + "s"}, "versions": [version]})

    def helm(verb, values, chart=CHART):
        return k8s.try_helm(verb, "spotkv", chart, *(f"--set-json={name}={json.dumps(value)}" for name, value in values.items()))

    def workloads():
        kinds = ("deployments", "statefulsets")
        return {item["metadata"]["name"]: item["spec"] for kind in kinds for item in k8s.call("GET", f"/apis/apps/v1/namespaces/{NAMESPACE}/{kind}")["items"]}

    def refuse(edits, words):
        before, done = workloads(), helm("upgrade", {**INSTALLED, "gateway.replicas": 4, **edits})
        changed = workloads() != before
        if changed:
            helm("upgrade", INSTALLED)
        expect(not changed, "it is applied, wholly or in part")
        expect(words in done.stderr, f"it gives {done.stderr:.300}")
        return "refused"

    need((done := helm("install", INSTALLED, root / "deploy/chart")).returncode == 0, done.stderr)
    expect((done := helm("upgrade", INSTALLED)).returncode == 0, f"the move from 0.9 gives {done.stderr:.400}")
    every_case({str(edits): lambda e=edits, w=words: refuse(e, w) for edits, words in REFUSED})
    seeds = f"/apis/apps/v1/namespaces/{NAMESPACE}/statefulsets/spotkv-on-demand/scale?dryRun=All"
    expect(within(120, lambda: not k8s.call("PATCH", seeds, {"spec": {"replicas": 2}})), "kubectl may stop three on-demand nodes at once")

    values = dict(INSTALLED)
    for name, value in WORK:
        values[name] = value
        # A cut is refused while a pod of the edits before is leaving.
        while "still leaving" in (done := helm("upgrade", values)).stderr:
            time.sleep(1)
        expect(done.returncode == 0, f"{name} gives {done.stderr:.400}")

    # As the manual says to change the volumes.
    path = seeds.partition("/scale")[0]
    k8s.call("DELETE", path, {"propagationPolicy": "Orphan"})
    need(within(120, lambda: not k8s.call("GET", path)), "the StatefulSet was not deleted")
    for _ in "the change", "the next upgrade":
        expect((done := helm("upgrade", {**values, "onDemand.diskGB": 2048})).returncode == 0, f"larger volumes give {done.stderr:.400}")

    defaults = yaml.safe_load(Path(CHART, "values.yaml").read_text())
    every = {f"{key}.{inner}" if inner else key for key, value in defaults.items() for inner in (value if isinstance(value, dict) else [""])}
    untried = every - set(values) - {name for edits, _ in REFUSED for name in edits}
    need(not untried, f"add an edit for {untried}")
    return f"{len(WORK)} edits work, and {len(REFUSED)} are refused before they change anything"


check(story, private=True)
