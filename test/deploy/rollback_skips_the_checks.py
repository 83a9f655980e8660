"""Switches the chart's pods to a Secret with another cluster.secret, so that new pods could not join. No machine runs the pods.

It does so by `helm rollback`, and by applying what `helm template` renders, as Argo CD does.
Right: both are refused before anything has changed.
Control: the same change is made by `helm upgrade`.
"""
from pathlib import Path

import yaml
from kubernetes import NAMESPACE, Kubernetes
from lib import *

CHART = ["spotkv", "../../deploy/chart", "--set=image=spotkv:1,cloud=aws,allowPlaintext=true,found=false"]
SPOT = f"/apis/apps/v1/namespaces/{NAMESPACE}/deployments/spotkv-spot"


def story():
    signal.alarm(1800)
    k8s = Kubernetes(Path(Fleet().dir), Path(os.environ["IMAGE"]))
    for name in "first", "second", "third":
        k8s.add_secret(name, {"cluster.secret": b"old"})
    k8s.helm("install", *CHART, "--set=secret=first")
    k8s.helm("upgrade", *CHART, "--set=secret=second")
    rotated = {"data": {"cluster.secret": "bmV3"}}  # "new"
    need(k8s.call("PATCH", f"/api/v1/namespaces/{NAMESPACE}/secrets/second", rotated), "the secret was not rotated")

    def secret_in_use():
        volumes = k8s.call("GET", SPOT)["spec"]["template"]["spec"]["volumes"]
        return next(volume["secret"]["secretName"] for volume in volumes if volume["name"] == "secrets")

    def roll_back():
        k8s.try_helm("rollback", "spotkv", "1")

    def sync():
        rendered = k8s.try_helm("template", *CHART, "--set=secret=third", "--show-only=templates/spot.yaml")
        if rendered.returncode == 0:
            k8s.call("PATCH", SPOT, yaml.safe_load(rendered.stdout))

    def upgrade():
        k8s.try_helm("upgrade", *CHART, "--set=secret=first")

    def refused(change):
        before = secret_in_use()
        change()
        expect(secret_in_use() == before, f"the pods now have the Secret {secret_in_use()}, with a cluster.secret that the cluster has left")
        return "refused"

    changes = {"helm upgrade": upgrade} if CONTROL else {"helm rollback": roll_back, "a rendered chart": sync}
    return every_case({name: lambda change=change: refused(change) for name, change in changes.items()})


check(story, private=True)
