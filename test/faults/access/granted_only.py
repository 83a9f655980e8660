#!/usr/bin/env python3
"""A gateway has the gateways' secret, a file of users and a certificate. Operators' commands are run with that secret, and the files change.

Right: it reads and writes, every operator's act is refused at once, and each change takes effect with no signal.
"""
import ssl
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet = Fleet()
    whole, lesser = fleet.path("cluster.secret"), fleet.path("gateway.secret")
    need(fleet.spotkv("secret", whole).returncode + fleet.spotkv("secret", "--for-gateways-of", whole, lesser).returncode == 0, "no secrets")
    fleet.environment["SPOTKV_SECRET_FILE"] = whole

    def refused(*words):
        done = fleet.command(*words, "--secret-file", lesser)
        expect(done.returncode != 0 and "gateways'" in done.stderr, f"{words[0]} with the gateways' secret: {done.stdout} {done.stderr}")
    fleet.spot(range(1, 7))
    refused("init", "--shards", 4, "--machines", 6)
    fleet.found(4)

    def operators():
        refused("drain", "n2")
        refused("standbys", "off")
        refused("growth", "off")
        refused("import", "--follow", f"redis://{free_address()}")
        refused("import", "--abandon")
        refused("backup", "--to", fleet.path("backup"))
        refused("node", "--dir", fleet.path("impostor"), "--listen", free_address(), "--pool", "p", "--zone", "z0")
        expect(fleet.command("status", "--secret-file", lesser).returncode == 0, "the gateways' secret gets no status")
        return "refused"

    def users():
        def write(text):
            with open(fleet.path("users"), "w", encoding="utf-8") as file:
                file.write(text)
        write("\ufeffuser shop on >pw ~shop:* +@all\r\n")
        clustered = Client(free_port())
        clients = fleet.gateway("--secret-file", lesser, "--users-file", fleet.path("users"), "--cluster-listen", f"127.0.0.1:{clustered.port}"), clustered
        stray = ("EVAL", "return redis.call('set', 'other', 1)", 2, "shop:1", "shop:2")
        for client in clients:
            expect(client("GET", "shop:1").startswith("NOAUTH") and client("AUTH", "shop", "pw") == "OK", "logging in is not needed, or fails")
            expect_saved(client, save(client, {f"shop:{i}": b"v" for i in range(20)}), 20, "after they were saved")
            expect(client("GET", "other").startswith("NOPERM") and within(20, lambda: "ACL failure" in client(*stray)), "it reaches another's key")
        write("user shop on >pw ~shop:* ~other +@all\n")
        expect(within(30, lambda: clients[0](*stray) == "OK"), "a new right does not arrive")
        return "held"

    def certificate():
        def mount(version):
            os.mkdir(fleet.path(version))
            system("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=localhost",
                   "-keyout", fleet.path(f"{version}/key"), "-out", fleet.path(f"{version}/cert"))
            os.symlink(version, fleet.path("next"))
            os.rename(fleet.path("next"), fleet.path("data"))

        def is_current():
            with open(fleet.path("data/cert")) as file:
                try:
                    return ssl.get_server_certificate(("127.0.0.1", port)).split() == file.read().split()
                except OSError:
                    return False
        mount("first")
        port = fleet.gateway("--secret-file", lesser, "--tls-cert", fleet.path("data/cert"), "--tls-key", fleet.path("data/key")).port
        need(within(30, is_current), "the first certificate is not served")
        mount("second")
        expect(within(30, is_current), "the old certificate is still served")
        return "swapped"
    return every_case({"operators": operators, "users": users, "certificate": certificate})


check(story)
