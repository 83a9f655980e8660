"""A file of 60,000 HINCRBYs is sent as `nc -N` does, and every reply is read. Then it is sent again on purpose, to the same gateway and to a second.
There is no fault, and no client gives anything up.

Right: every command of each run applies. CONTROL=1 does not end the input.
"""
from lib import *

COUNT = int(os.environ.get("COUNT", 60_000))
DATA = b"".join(b"HINCRBY {t}%d %s 1\r\n" % (n % 100, b"f" * 200) for n in range(COUNT))


def run(port):
    with socket.create_connection(("127.0.0.1", port), 60) as s:
        def write():
            s.sendall(DATA)
            if not CONTROL:
                s.shutdown(socket.SHUT_WR)
        threading.Thread(target=write, daemon=True).start()
        replies = s.makefile("rb")
        return [reply for reply in (replies.readline() for _ in range(COUNT)) if not reply.startswith(b":")]


def story():
    fleet, client = small_cluster(4)
    second = free_port()
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{second}", "--seed", fleet.addresses(fleet.awake()))
    need(Client(second).insist("SET", "up", 1) == "OK", "the second gateway does not serve")
    need(not run(client.port), "the first run was not served whole")
    same, other = run(client.port), run(second)
    finding = f"after a run that was served whole, {len(other)} of {COUNT} commands failed at the other gateway, and {len(same)} at the same {(other + same)[:1]}"
    expect(not other and not same, finding)
    return finding


check(story)
