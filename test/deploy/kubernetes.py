"""Kubernetes' real control plane, with a stand-in for its kubelets that runs each pod as a confined process.

Pods share one network. Each has an address of its own, which replaces 0.0.0.0 in its arguments.
"""
import base64
import itertools
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tarfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

from lib import need, system, within

SERVER, TOKEN, NAMESPACE = "https://10.1.0.1:6443", "administrator", "shop"
PODS = f"/api/v1/namespaces/{NAMESPACE}/pods"


def write(path: Path, content: str | bytes) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(path.name + ".new")
    draft.write_bytes(content if isinstance(content, bytes) else content.encode())
    return draft.rename(path)


class Kubernetes:
    def __init__(self, root: Path, image: Path):
        self.root, self.pods, self.faults = root, {}, []
        self.addresses = (f"10.1.1.{n}" for n in itertools.count(1))
        manifest = json.loads((image / "manifest.json").read_text())
        self.image = json.loads((image / manifest["config"]["digest"][7:]).read_text())["config"]
        tarfile.open(image / manifest["layers"][0]["digest"][7:]).extractall(root / "image", filter="data")
        self._start_control_plane()
        threading.Thread(target=self._run_pods, daemon=True).start()

    def _start_control_plane(self):
        key, self.certificate = self.root / "key", self.root / "certificate"
        system("ip", "address", "add", "10.1.0.1/16", "dev", "lo")
        system("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=kubernetes", "-addext", "subjectAltName=IP:10.1.0.1",
               "-keyout", key, "-out", self.certificate)
        self.web = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.certificate)))
        self.config = write(self.root / "kubeconfig", json.dumps({
            "apiVersion": "v1", "kind": "Config", "current-context": "it", "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "clusters": [{"name": "it", "cluster": {"server": SERVER, "certificate-authority": str(self.certificate)}}],
            "users": [{"name": "it", "user": {"token": TOKEN}}]}))
        tokens = write(self.root / "tokens", f"{TOKEN},administrator,1,system:masters")
        follower = [f"--kubeconfig={self.config}", "--leader-elect=false", "--secure-port=0"]
        for command in (["etcd", f"--data-dir={self.root}/etcd", "--unsafe-no-fsync"],
                        ["kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--advertise-address=10.1.0.1", "--service-cluster-ip-range=10.2.0.0/24",
                         f"--tls-cert-file={self.certificate}", f"--tls-private-key-file={key}", f"--token-auth-file={tokens}", "--authorization-mode=RBAC",
                         f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}", f"--service-account-issuer={SERVER}"],
                        # No kubelet says that its machine is alive.
                        ["kube-controller-manager", *follower, f"--root-ca-file={self.certificate}", "--controllers=*,-nodelifecycle"],
                        ["kube-scheduler", *follower]):
            if follower[0] in command:
                need(within(120, lambda: self.call("GET", "/api/v1/namespaces/default")), "the API server did not start")
            with open(self.root / f"{command[0]}.log", "w") as log:
                subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command], stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})
        self.create("/api/v1/namespaces", NAMESPACE, {"pod-security.kubernetes.io/enforce": "restricted"})

    def call(self, method: str, path: str, body: dict | None = None) -> dict | None:
        """The API server's answer, or None if it refuses."""
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(SERVER + path, body and json.dumps(body).encode(), {"Authorization": f"Bearer {TOKEN}", "Content-Type": kind}, method=method)
        try:
            return json.load(self.web.open(request, timeout=60))
        except OSError:
            return None

    def create(self, path: str, name: str, labels: dict | None = None, **fields):
        need(self.call("POST", path, {"metadata": {"name": name, "labels": labels}, **fields}), f"{name} was refused at {path}")

    def add_machine(self, name: str, labels: dict):
        room = {"cpu": "4", "memory": "16Gi", "ephemeral-storage": "100Gi", "pods": "10"}
        self.create("/api/v1/nodes", name, {"kubernetes.io/hostname": name, **labels}, status={"capacity": room, "allocatable": room})
        self.call("PATCH", f"/api/v1/nodes/{name}", {"spec": {"taints": None}})

    def add_secret(self, name: str, files: dict[str, bytes]):
        self.create(f"/api/v1/namespaces/{NAMESPACE}/secrets", name, data={key: base64.b64encode(value).decode() for key, value in files.items()})

    def try_helm(self, *words: str) -> subprocess.CompletedProcess:
        return subprocess.run(["helm", "--kubeconfig", self.config, "--namespace", NAMESPACE, *words], capture_output=True, text=True)

    def helm(self, *words: str):
        done = self.try_helm(*words)
        need(done.returncode == 0, f"helm failed: {done.stderr}")

    def running(self, *components: str) -> list["Pod"]:
        return [p for p in list(self.pods.values()) if p.is_alive() and p.labels["app.kubernetes.io/component"] in components]

    def _run_pods(self):
        while True:
            for spec in (self.call("GET", PODS) or {}).get("items", []):
                if pod := self.pods.get(uid := spec["metadata"]["uid"]):
                    pod.deleted = "deletionTimestamp" in spec["metadata"]
                elif "nodeName" in spec["spec"]:
                    self.pods[uid] = Pod(self, spec, next(self.addresses))
            if services := self.call("GET", f"/api/v1/namespaces/{NAMESPACE}/services"):
                self._publish(services["items"])
            time.sleep(0.3)

    def _publish(self, services: list[dict]):
        """Names the pods of headless services in every pod's /etc/hosts."""
        pods = [p for p in self.pods.values() if p.is_alive()]
        hosts = "".join(f"{p.address} {s['metadata']['name']}.{NAMESPACE}.svc\n" for s in services if s["spec"]["clusterIP"] == "None" for p in pods
                        if s["spec"]["selector"].items() <= p.labels.items() and (p.ready or s["spec"].get("publishNotReadyAddresses")))
        for pod in pods:
            write(pod.dir / "etc/hosts", hosts)


class Pod(threading.Thread):
    def __init__(self, cluster: Kubernetes, whole: dict, address: str):
        super().__init__(daemon=True, name=whole["metadata"]["name"])
        self.cluster, self.spec, self.labels, self.uid, self.address = cluster, whole["spec"], whole["metadata"]["labels"], whole["metadata"]["uid"], address
        [self.container] = self.spec["containers"]
        self.dir, self.ready, self.deleted = cluster.root / "pods" / f"{self.name}-{address}", False, False
        (self.dir / "etc").mkdir(parents=True)
        self.start()

    def _volume(self, volume: dict) -> Path:
        path, api = self.dir / volume["name"], f"/api/v1/namespaces/{NAMESPACE}"
        if claim := volume.get("persistentVolumeClaim"):
            path = self.cluster.root / claim["claimName"]
        elif secret := volume.get("secret"):
            data = self.cluster.call("GET", f"{api}/secrets/{secret['secretName']}")["data"]
            for item in secret["items"]:
                write(path / item["path"], base64.b64decode(data[item["key"]]))
        elif "projected" in volume:
            write(path / "token", self.cluster.call("POST", f"{api}/serviceaccounts/{self.spec['serviceAccountName']}/token", {"spec": {}})["status"]["token"])
            shutil.copy(self.cluster.certificate, path / "ca.crt")
        path.mkdir(exist_ok=True)
        return path

    def _command(self) -> list:
        fields = {"metadata.name": self.name, "status.podIP": self.address, "spec.nodeName": self.spec["nodeName"]}
        variables = {v["name"]: v.get("value") or fields[v["valueFrom"]["fieldRef"]["fieldPath"]] for v in self.container["env"]}
        variables |= {"KUBERNETES_SERVICE_HOST": "10.1.0.1", "KUBERNETES_SERVICE_PORT": "6443"}
        for source in self.container.get("envFrom", []):
            data = self.cluster.call("GET", f"/api/v1/namespaces/{NAMESPACE}/secrets/{source['secretRef']['name']}")["data"]
            variables |= {name: base64.b64decode(value).decode() for name, value in data.items()}
        volumes = {v["name"]: v for v in self.spec["volumes"]}
        command = ["--die-with-parent", "--unshare-user", "--uid", str(self.spec["securityContext"]["runAsUser"]), "--clearenv",
                   "--ro-bind", self.cluster.root / "image/usr", "/usr", "--bind", self.dir / "etc", "/etc", "--bind", "/proc", "/proc", "--dev", "/dev"]
        for mount in self.container["volumeMounts"]:
            command += ["--bind", self._volume(volumes[mount["name"]]), mount["mountPath"]]
        for name, value in variables.items():
            command += ["--setenv", name, value]
        words = [re.sub(r"\$\((\w+)\)", lambda m: variables[m[1]], word).replace("0.0.0.0", self.address) for word in self.container["args"]]
        return [*command, "--remount-ro", "/", *self.cluster.image["Entrypoint"], *words]

    def _probe(self, kind: str) -> bool:
        probe = self.container[kind]
        [port] = [p["containerPort"] for p in self.container["ports"] if p["name"] == probe["httpGet"]["port"]]
        try:
            return bool(self.cluster.web.open(f"http://{self.address}:{port}{probe['httpGet']['path']}", timeout=probe["timeoutSeconds"]))
        except OSError:
            return False

    def _report(self, phase: str):
        conditions = [{"type": "Ready", "status": str(self.ready), "lastTransitionTime": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())}]
        self.cluster.call("PATCH", f"{PODS}/{self.name}/status", {"status": {"phase": phase, "podIP": self.address, "conditions": conditions}})

    def _watch(self, process: subprocess.Popen):
        """Probes it until it ends or is deleted."""
        due = {kind: 0.0 for kind in ("readinessProbe", "livenessProbe") if kind in self.container}
        failures = dict.fromkeys(due, 0)
        while process.poll() is None and not self.deleted:
            for kind in [k for k in due if due[k] <= time.monotonic()]:
                due[kind] = time.monotonic() + self.container[kind]["periodSeconds"]
                failures[kind] = 0 if self._probe(kind) else failures[kind] + 1
                failed = failures[kind] >= self.container[kind]["failureThreshold"]
                if kind == "livenessProbe" and failed:
                    self.cluster.faults.append(f"{self.name} failed its liveness probe")
                elif kind == "readinessProbe" and (failed if self.ready else not failures[kind]):
                    self.ready = not failed
                    self._report("Running")
            time.sleep(0.1)

    def _play(self):
        reader, writer = os.pipe()
        with open(self.dir / "log", "w") as log:
            process = subprocess.Popen(["bwrap", "--info-fd", str(writer), *self._command()], stdout=log, stderr=log, pass_fds=[writer])
        os.close(writer)
        with open(reader) as info:
            pid = json.load(info)["child-pid"]
        self._report("Running")
        self._watch(process)
        if self.deleted:
            time.sleep(pause := self.container.get("lifecycle", {}).get("preStop", {}).get("sleep", {}).get("seconds", 0))
            os.kill(pid, signal.SIGTERM)
            process.wait(self.spec["terminationGracePeriodSeconds"] - pause)
        if process.returncode or not (self.deleted or self.spec["restartPolicy"] == "OnFailure"):
            self.cluster.faults.append(f"{self.name} ended with {process.returncode}: {(self.dir / 'log').read_text()[-300:]}")
        shutil.rmtree(self.dir / "data", ignore_errors=True)
        self.ready = False
        self._report("Succeeded")
        within(float("inf"), lambda: self.deleted)
        self.cluster.call("DELETE", f"{PODS}/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})

    def run(self):
        try:
            self._play()
        except Exception as e:
            traceback.print_exc()
            self.cluster.faults.append(f"{self.name}: {e!r:.300}")
