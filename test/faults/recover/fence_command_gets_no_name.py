#!/usr/bin/env python3
"""One of two cells is cut off with a gateway, from everyone else and from the operator. As the manual says, new nodes are started, and
`recover --all-silent --accept-data-loss` is given a --fence-command that goes by name, and exits 0 once no machine of that name runs.

Right: the command gets each lost machine's name, so all are off, and no write that is confirmed after `recover` has ended is lost.
Control: one machine of that cell stays on the operator's side.
It needs `nft`, `ip` and `nsenter`. GROWN=1 adds the second cell by growth.
"""
import lib
from lib import *



class Net(Fleet):
    """A Fleet whose processes each have a network of their own."""

    def start(self, name, *words, **variables):
        with open(self.path(name + ".log"), "a") as log:
            p = subprocess.Popen(["nsenter", f"--net=/run/netns/{name}", lib._binary, *map(str, words)], stdout=log, stderr=log, env={**self.environment, **variables})
        p.ends_by, self.processes[name] = signal.SIGKILL, p
        lib._processes.append(p)
        open(self.path(name + ".pid"), "w").write(str(p.pid))

    def network(self, name):
        self.ip[name] = ip = f"10.9.1.{1 + len(self.ip)}"
        system("sh", "-ec", f"""ip netns add {name}; ip link add name v{name} type veth peer name eth0 netns {name}
            ip link set v{name} up; ip route add {ip} dev v{name} src 10.9.0.1; ip -n {name} link set lo up
            ip -n {name} addr add {ip}/32 dev eth0; ip -n {name} link set eth0 up; ip -n {name} route add default via 10.9.0.1 dev eth0 onlink""")
        return ip

    def add(self, numbers):
        return [self.node(f"n{i}", f"p{i % 6}", f"z{i % 3}", at=self.network(f"n{i}") + ":7000") for i in numbers]

    def gate(self, name):
        self.start(name, "gateway", "--listen", self.network(name) + ":6379", "--seed", self.addresses(self.awake()), SPOTKV_PASSWORD="a-long-password")

        def connect():
            client = Client(0)
            try:
                client.socket = socket.create_connection((self.ip[name], 6379), 15)
            except OSError:
                return None
            client.file = client.socket.makefile("rb")
            client.pipeline([("AUTH", "a-long-password"), ("CLIENT", "SETNAME", "impatient")])
            return client
        need(client := within(10, connect), "the gateway does not start")
        return client


def story():
    mount("-t", "tmpfs", "none", "/run")
    mount("-t", "tmpfs", "none", "/dev/shm")
    system("ip", "addr", "add", "10.9.0.1/32", "dev", "lo")
    open("/proc/sys/net/ipv4/ip_forward", "w").write("1")  # of the private network only
    fleet = Net(memory_mb=128)
    fleet.ip = {}
    fleet.spotkv("secret", fleet.path("secret"))
    fleet.environment.update(SPOTKV_SECRET_FILE=fleet.path("secret"), GOMAXPROCS="2")
    if os.environ.get("GROWN"):
        fleet.add(range(6))
        fleet.found(16, "--cell-machines", 6)
        fleet.add(range(6, 12))
        need(within(80, lambda: [c["shards"]["healthy"] for c in fleet.status()["cells"]] == [8, 8]), "no second cell took shards")
        time.sleep(10)
    else:
        fleet.add(range(12))
        fleet.found(16, "--cells", 2)
    far, near = fleet.gate("far"), fleet.gate("near")
    cell = [m["name"] for m in fleet.status()["machines"] if m["cell"] == 1]
    keys = [key for key in (f"key{i}" for i in range(30)) if fleet.locate(key)["leader"] in cell]
    save(far, {key: b"before" for key in keys})
    lost = cell[1:] if CONTROL else cell
    inside, nodes = (", ".join(fleet.ip[name] for name in names) for names in (lost + ["far"], lost))
    system("nft", f"add table ip t; add chain ip t f {{ type filter hook forward priority 0; }}; add chain ip t o {{ type filter hook output priority 0; }}; "
           f"add rule ip t f ip saddr {{ {inside} }} ip daddr != {{ {inside} }} drop; add rule ip t f ip daddr {{ {inside} }} ip saddr != {{ {inside} }} drop; "
           f"add rule ip t o ip daddr {{ {nodes} }} drop")
    fleet.frozen |= set(lost)
    fleet.seeds = fleet.addresses(fleet.awake())
    time.sleep(15)
    fleet.add(range(12, 18))
    need(within(40, lambda: sum(m["cell"] == 1 and not m.get("silent") for m in fleet.status().get("machines", [])) >= 3), "the new nodes did not join the lost cell")
    time.sleep(5)
    by_name = f'echo "name=$FENCE_NAME pool=$FENCE_POOL zone=$FENCE_ZONE" >>{fleet.path("calls")}; f="{fleet.dir}/$FENCE_NAME.pid"; [ ! -e "$f" ] || kill -9 $(cat "$f")'
    done = fleet.command("recover", "--all-silent", "--accept-data-loss", "--fence-command", by_name)
    say("\n".join(done.stdout.splitlines()[:3]))
    need(done.returncode == 0, f"recover said {done.stderr}")
    say("The command got:\n" + open(fleet.path("calls")).read())
    running = [name for name in lost if fleet.running(name)]
    confirmed = [key for key in keys[:5] if far("SET", key, "after") == "OK"]
    system("nft", "flush ruleset")
    time.sleep(15)
    gone = [key for key in confirmed if near.insist("GET", key) != b"after"]
    expect(not running and not gone, f"recover exited 0 with {len(running)} of {len(lost)} lost machines still running. "
           f"They confirmed {len(confirmed)} writes after that, of which {len(gone)} are lost")
    return f"all {len(lost)} machines were switched off by name"


check(story, private=True)
