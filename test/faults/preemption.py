"""A mock of Google's metadata service, and a wave whose notices come from it."""
import http.server

from lib import *

preempted = set()


def metadata(name):
    class Service(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            body = str(name in preempted).upper() if self.path.partition("?")[0].endswith("preempted") else "NONE"
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Service)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def two_batches(later):
    """The last few of five machines get their notice 24 s after the others. Replacements come in between."""
    fleet = Fleet(memory_mb=64)
    names = [fleet.spot([i], "--cloud", "gcp", "--metadata-url", metadata(f"n{i}"))[0] for i in range(1, 6)]
    first, last = names[:-later], names[-later:]
    fleet.found(4)
    saved = save(fleet.gateway(), {f"k{i}": b"v%d" % i for i in range(40)})
    fleet.seeds = fleet.addresses(last)
    preempted.update(first)
    time.sleep(24)
    if not CONTROL:
        preempted.update(last)
    time.sleep(6)
    fleet.kill(*first)
    preempted.update(last)
    fleet.spot(range(6, 11))
    time.sleep(8)
    say("8 s after the replacements started:", fleet.health(), "; running:", *fleet.awake())
    time.sleep(22 if CONTROL else 16)
    fleet.kill(*last)
    client = fleet.gateway()
    if within(20, lambda: not unread(client, saved)):
        return "every saved key is read"
    say(fleet.command("recover", "--all-silent", "--dry-run").stdout)
    raise Wrong(f"20 s after the last has gone, {unread(client, saved)}")
