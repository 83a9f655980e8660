#!/usr/bin/env python3
"""A gateway stands still for 8 s. A SET reaches it at the start. Its client gives up near the end, and saves a newer value through another gateway, which confirms that.

tls: the client closes its connection, which in TLS sends a last record. The gateway wakes within 0.1 s of that.
shared: the connection stays open, and another caller sends a GET on it, a second before the gateway wakes.
Right (P16, P194): a write does not land over about 3 s after it has reached its gateway, and one that was paused for 3 s refuses it. So the newer value stays.
Control: nothing follows the SET. The first case has no TLS, and the second no GET. It needs `openssl`."""
import ssl

from lib import *


def story():
    fleet, other = small_cluster(4, nodes=5)
    cert, key = fleet.path("cert"), fleet.path("key")
    system("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=localhost", "-days", 30, "-out", cert, "-keyout", key)

    def play(name):
        port, secure, overwritten = free_port(), name == "tls" and not CONTROL, 0
        fleet.start(name, "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()), *["--tls-cert", cert, "--tls-key", key] * secure)
        for trial in range(3):
            time.sleep(2)
            own = socket.create_connection(("127.0.0.1", port), 5)
            if secure:
                context = ssl.create_default_context(cafile=cert)
                context.check_hostname = False
                own = context.wrap_socket(own)
            own.sendall(b"SET cart first\r\n")
            need(own.recv(99) == b"+OK\r\n" and other("SET", "cart", "first") == "OK", "the gateways do not serve")
            fleet.freeze(name)
            own.sendall(b"SET cart old\r\n")
            time.sleep(7)
            if name == "shared" and not CONTROL:
                own.sendall(b"GET other\r\n")
            time.sleep(1)
            if secure:
                own.setblocking(False)
                try:
                    own.unwrap()  # sends close_notify, as Go's and Node's clients do when they close
                except ssl.SSLWantReadError:
                    pass
            if name == "tls":
                own.close()
            need(other("SET", "cart", "new") == "OK", "the newer write failed")
            fleet.wake(name)
            time.sleep(1)
            overwritten += other.insist("GET", "cart") == b"old"
            own.close()
        expect(not overwritten, f"in {overwritten} of 3 trials, a write of 8 s before overwrote the confirmed one")
        return "the confirmed value stayed"
    return every_case({name: lambda name=name: play(name) for name in ("tls", "shared")})


check(story)
