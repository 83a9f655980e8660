#!/usr/bin/env python3
"""A renewed file of a certificate and its intermediate is cut short within the intermediate, as by a full disk or a broken copy. The key stays.

Right: the gateway keeps the old one, so clients that trust the root still connect. The control writes the whole file. It needs `openssl`."""
import ssl
from lib import *


def story():
    fleet, _ = small_cluster(4)
    at = fleet.path

    def issue(name, key, by, extension):
        if not os.path.exists(at(key)):
            system("openssl", "ecparam", "-genkey", "-noout", "-name", "prime256v1", "-out", at(key))
        system("openssl", "req", "-x509", "-new", "-key", at(key), "-out", at(name), "-subj", f"/CN={name}", "-days", 30, "-addext", extension,
               "-addext", f"basicConstraints=critical,CA:{str(key != 'leaf.key').upper()}",
               *(["-CA", at(by), "-CAkey", at(by + ".key")] if by else []))
        return open(at(name)).read()

    def put(text):
        with open(at("next"), "w") as file:
            file.write(text)
        os.rename(at("next"), at("chain"))

    issue("root", "root.key", None, "keyUsage=keyCertSign")
    middle = issue("middle", "middle.key", "root", "keyUsage=keyCertSign")
    old, new = (issue(name, "leaf.key", "middle", "subjectAltName=IP:127.0.0.1") for name in ("old", "new"))
    put(old + middle)
    port = free_port()
    fleet.start("tls", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.seeds, "--tls-cert", at("chain"), "--tls-key", at("leaf.key"))

    def ping():
        try:
            with ssl.create_default_context(cafile=at("root")).wrap_socket(socket.create_connection(("127.0.0.1", port), 5), server_hostname="127.0.0.1") as s:
                s.sendall(b"PING\r\n")
                return s.recv(99).decode().strip()
        except OSError as e:
            return str(e)

    need(within(15, lambda: ping() == "+PONG"), f"at first a client gets {ping()}")
    put(new + (middle if CONTROL else middle[:len(middle) // 2]))
    time.sleep(5)
    expect((reply := ping()) == "+PONG", f"a new client gets {reply}. The log says: {open(at('tls.log')).readlines()[-1]}")
    return "clients still connect"


check(story)
