#!/usr/bin/env python3
"""With the first of two name servers silent, a seed's name that is found under the second search domain takes 10 s to look up.

The check has a network and an /etc/resolv.conf of its own, with default options and two search domains, and plays both name servers.

Right: one silent name server stops no command. `backup`, `export`, `restore` and `import` work, as `status` does.
Control: both name servers answer.
"""
from lib import *

FIRST, SECOND = "127.0.0.53", "127.0.0.54"


def name_server(address, answers):
    """Knows only seeds.cluster.test, which is 127.0.0.1."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((address, 53))

    def serve():
        while True:
            query, asker = server.recvfrom(1500)
            question = query[12:query.index(0, 12) + 5]
            known = question.startswith(b"\5seeds\7cluster\4test\0")
            record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if known and question[-4:-2] == b"\0\1" else b""
            if answers:
                server.sendto(query[:2] + (b"\x81\x80" if known else b"\x81\x83") + b"\0\1\0" + bytes([bool(record)]) + b"\0\0\0\0" + question + record, asker)
    threading.Thread(target=serve, daemon=True).start()


def story():
    with tempfile.NamedTemporaryFile("w") as conf:
        conf.write(f"search zone.cluster.test cluster.test\nnameserver {FIRST}\nnameserver {SECOND}\n")
        conf.flush()
        mount("--bind", conf.name, "/etc/resolv.conf")
        name_server(FIRST, CONTROL)
        name_server(SECOND, True)
        fleet, client = small_cluster(4)
        save(client, {"cart": b"tea"})
        for command, place in ("backup", "earlier"), ("export", "earlier.rdb"):
            need(fleet.command(command, "--to", fleet.path(place)).returncode == 0, f"{command} fails with an address too")

        def by_name(*words):
            done = fleet.spotkv(*words, "--seed", "seeds:" + fleet.seeds.split(":")[1], seconds=50)
            expect(done.returncode == 0, done.stderr.strip()[-150:])
            return "works"
        return every_case({
            "status": lambda: by_name("status"),
            "backup": lambda: by_name("backup", "--to", fleet.path("later")),
            "export": lambda: by_name("export", "--to", fleet.path("later.rdb")),
            "restore": lambda: by_name("restore", "--from", fleet.path("earlier"), "--existing", "keep"),
            "import": lambda: by_name("import", "--from", fleet.path("earlier.rdb"), "--existing", "keep"),
        })


check(story, private=True)
