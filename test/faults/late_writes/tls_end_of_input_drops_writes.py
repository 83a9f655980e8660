"""A client sends `SET key v` and `QUIT` over TLS, ends its input, and reads the replies, as `socat - OPENSSL:…` does. There is no fault.

Right: "a client that only ends its input still gets its pipeline served". 0.10 serves it.
CONTROL=1 leaves TLS out. CASE=pop leaves TLS out too, and has an LPOP of another key behind the SET. It needs `openssl`."""
import ssl

from lib import *

TRIALS, POP = 40, os.environ.get("CASE") == "pop"
SECURE = not CONTROL and not POP


def exchange(port, commands):
    with socket.create_connection(("127.0.0.1", port), 5) as s:
        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if not SECURE:
            s.sendall(commands)
            s.shutdown(socket.SHUT_WR)
            return s.makefile("rb").read()
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        tls = ssl._create_unverified_context().wrap_bio(incoming, outgoing)
        while True:
            try:
                tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                s.sendall(outgoing.read())
                incoming.write(s.recv(65536))
        s.sendall(outgoing.read())
        time.sleep(0.01)
        tls.write(commands)
        s.sendall(outgoing.read())
        try:
            tls.unwrap()
        except ssl.SSLError:
            pass
        s.sendall(outgoing.read())
        s.shutdown(socket.SHUT_WR)
        incoming.write(s.makefile("rb").read())
        replies = b""
        try:
            while part := tls.read():
                replies += part
        except ssl.SSLError:
            pass
        return replies


def story():
    fleet, client = small_cluster(4)
    key, certificate, port = fleet.path("key"), fleet.path("certificate"), free_port()
    system("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", certificate, "-subj", "/CN=localhost", "-days", 1)
    fleet.start("second", "gateway", "--listen", f"127.0.0.1:{port}", "--seed", fleet.addresses(fleet.awake()), *(["--tls-cert", certificate, "--tls-key", key] if SECURE else []))
    time.sleep(3)
    replies = [exchange(port, b"SET k%d v\r\n%sQUIT\r\n" % (i, b"LPOP jobs\r\n" * POP)) for i in range(TRIALS)]
    time.sleep(1)
    missing = sum(client.insist("GET", f"k{i}") != b"v" for i in range(TRIALS))
    finding = f"{missing} of {TRIALS} writes never applied. Replies: {sorted(set(replies))}"
    expect(not missing, finding)
    return finding


check(story)
