"""A real Prometheus has the shipped rules, and scrapes as the chart does. Then each kind of process is killed in turn.

The rules' waits are cut to two seconds: deploy/alerts_test.yml tests their lengths.
Right: each trouble raises its alert, and every alert clears when all is well.
"""
import re
import urllib.request
from pathlib import Path

from bucket import Bucket
from lib import *

RULES = Path(os.environ.get("RULES", "../../deploy/alerts.yml"))
PATIENCE = 240
# These follow the load of the machine that runs this check.
BY_LOAD = {"Slow", "MachineSlow", "NodeSaturated", "DiskLow", "DiskAiling", "CommandsFailing"}


def story():
    signal.alarm(1800)
    fleet, web = Fleet(), free_address()
    http = {name: free_address() for name in ["gateway", "backup", *(f"od{i}" for i in range(3)), *(f"n{i}" for i in range(6))]}
    for i in range(3):
        fleet.on_demand([i], "--http", http[f"od{i}"])
    for i in range(6):
        fleet.spot([i], "--http", http[f"n{i}"])
    fleet.found(4)
    bucket = Bucket(fleet)

    def certify(days):
        system("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=shop", "-days", days, "-keyout", fleet.path("key"), "-out", fleet.path("crt"))

    def start_gateway():
        fleet.start("gateway", "gateway", "--listen", free_address(), "--seed", fleet.addresses(fleet.awake()), "--http", http["gateway"],
                    "--tls-cert", fleet.path("crt"), "--tls-key", fleet.path("key"))

    def start_backups():
        fleet.start("backup", "backup", "--seed", fleet.addresses(fleet.awake()), "--to", "s3://shop/all", *bucket.flags,
                    "--every", "10s", "--keep", 2, "--http", http["backup"])

    def job(name, path, prefix):
        targets = [address for process, address in http.items() if process.startswith(prefix)]
        return {"job_name": name, "metrics_path": path, "static_configs": [{"targets": targets, "labels": {"cluster": "shop"}}]}

    certify(90)
    start_gateway()
    start_backups()
    Path(fleet.path("rules.yml")).write_text(re.sub(r"for: \w+", "for: 2s", RULES.read_text()))
    Path(fleet.path("p.yml")).write_text(json.dumps({
        "global": {"scrape_interval": "2s", "evaluation_interval": "1s"}, "rule_files": ["rules.yml"],
        "scrape_configs": [job("spotkv", "/metrics", ""), job("spotkv-cluster", "/metrics/cluster", "od")]}))
    subprocess.Popen(["setpriv", "--pdeathsig=KILL", "prometheus", "--config.file", fleet.path("p.yml"), "--storage.tsdb.path", fleet.path("tsdb"),
                      "--web.listen-address", web], stderr=subprocess.DEVNULL)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def query(text):
        try:
            return json.load(opener.open(f"http://{web}/api/v1/query?query={urllib.parse.quote(text)}"))["data"]["result"]
        except OSError:
            return []

    def firing():
        return {series["metric"]["alertname"].removeprefix("Spotkv") for series in query('ALERTS{alertstate="firing"}')} - BY_LOAD

    def raises(trouble, *alerts):
        expect(within(PATIENCE, lambda: firing() >= set(alerts)), f"{trouble} raises only {firing() or 'nothing'}")
        say(f"{trouble} raises {sorted(firing())}")

    def calm():
        expect(within(PATIENCE, lambda: not firing()), f"all is well, and {firing()} goes on")

    need(within(PATIENCE, lambda: len(query("up == 1")) == len(http) + 3 and query("cluster:spot_pools:count == 6")), "Prometheus does not reach every process")
    expect(within(PATIENCE, lambda: query("spotkv_backup_covered_timestamp_seconds > 0")), "no backup was made")
    expect(within(PATIENCE, lambda: "all/000001/manifest.json" not in bucket.objects), "the first backup is never pruned")
    calm()

    certify(3)
    raises("a certificate of three days", "CertificateExpiring")
    certify(90)
    bucket.rule = lambda request: request.command == "PUT" and (403, "AccessDenied")
    raises("a bucket that refuses", "BackupOld")
    bucket.rule = lambda request: None
    fleet.kill("gateway", "backup")
    raises("the death of the gateway and the backups", "NoGateway", "GatewayDown", "BackupsNotRunning")
    start_gateway()
    start_backups()
    calm()

    fleet.kill("od1", "od2")
    raises("the death of two seeds", "OnDemandLost")
    need(within(PATIENCE, fleet.healthy), "the shards were not repaired")  # so that the next deaths stop none
    fleet.kill("n0", "n1")
    raises("the death of two spot machines", "FewPools", "PoolShort")
    fleet.kill("n2", "n3", "n4")
    raises("the death of three more", "ShardsUnavailable", "BackupOld")
    fleet.kill("od0", "n5")
    raises("the death of every node", "ClusterUnreachable", "NoGateway")
    return "each trouble raises its alert"


check(story, private=True)
