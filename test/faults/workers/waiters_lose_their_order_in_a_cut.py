"""A gateway hears nothing from the nodes for 4.5 s. Meanwhile three clients block on one list through it, 0.1 s apart, and then three jobs are pushed through another gateway. Twenty lists play this at once.

Right (P66): a gateway serves its waiters in order, so the first gets the first job.
CONTROL=1 makes the cut 1.5 s. It needs `nft` and user namespaces."""
import lib
from lib import *

PASSWORD, LISTS = "a-password-of-this-check", 20


def story():
    mount("-t", "tmpfs", "none", "/run")
    system("sh", "-ec", """ip netns add g; ip link add name near type veth peer name far netns g
        ip addr add 10.9.0.1/24 dev near; ip link set near up; ip -n g addr add 10.9.0.2/24 dev far; ip -n g link set far up
        nft add table ip t; nft 'add chain ip t out { type filter hook output priority 0; }'""")
    fleet = Fleet()
    fleet.spotkv("secret", fleet.path("secret"))
    fleet.environment["SPOTKV_SECRET_FILE"] = fleet.path("secret")
    for i in range(5):
        fleet.node(f"n{i}", f"p{i}", f"z{i % 3}", at=f"10.9.0.1:{7000 + i}")
    fleet.found(4)
    pusher = fleet.gateway()
    cut = subprocess.Popen(["nsenter", "--net=/run/netns/g", lib._binary, "gateway", "--listen", "10.9.0.2:6379", "--seed", fleet.addresses(fleet.awake())],
                           env={**fleet.environment, "SPOTKV_PASSWORD": PASSWORD}, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    cut.ends_by = signal.SIGKILL
    lib._processes.append(cut)
    time.sleep(3)

    def dial():
        client = Client(0)
        client.socket = socket.create_connection(("10.9.0.2", 6379), 30)
        client.file = client.socket.makefile("rb")
        need(client("AUTH", PASSWORD) == "OK", "no login")
        return client
    orders = []
    for round_ in range(2):
        lines = {f"jobs{round_}.{i}": [dial() for _ in range(3)] for i in range(LISTS)}
        for key, waiters in lines.items():
            need(waiters[0]("DEL", key) == 0, "the gateway does not serve")
        system("nft", "add rule ip t out ip daddr 10.9.0.2 tcp dport != 6379 drop")
        ends = time.monotonic() + (1.5 if CONTROL else 4.5)
        for place in range(3):
            time.sleep(0.1)
            for key, waiters in lines.items():
                waiters[place].socket.sendall(f"BLPOP {key} 0\r\n".encode())
        time.sleep(0.3)
        for key in lines:
            need(pusher("RPUSH", key, 1, 2, 3) == 3, "a push failed")
        time.sleep(max(ends - time.monotonic(), 0))
        system("nft", "flush chain ip t out")
        orders += ["".join(waiter._read()[1].decode() for waiter in waiters) for waiters in lines.values()]
        time.sleep(2)
    wrong = [order for order in orders if order != "123"]
    finding = f"{len(wrong)} of {len(orders)} lists served their waiters out of turn {sorted(set(wrong))}"
    expect(not wrong, finding)
    return finding


check(story, private=True)
