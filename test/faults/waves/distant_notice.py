#!/usr/bin/env python3
"""A mock of Azure's metadata service announces a Redeploy for one of six machines. Then others get 15 s of notice, and no new machine comes.

| The first notice is | Then go | Right |
| seven days ahead | five | The machine keeps its replicas meanwhile, and afterwards every key is read |
| five minutes ahead | three | It is emptied meanwhile, and afterwards takes the third copies, so that writes go on |
| five minutes ahead | five | It takes the last copies, and every key is read |

Control: there is no first notice.
"""
import email.utils
import http.server

from lib import *

NOTICE = 15
events = {}


class Metadata(http.server.BaseHTTPRequestHandler):
    """Serves each machine under its name."""

    def do_GET(self):
        name = self.path.split("/")[1]
        body = json.dumps({"name": name} if "compute" in self.path else {"Events": list(events.values())}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def announce(kind, name, seconds):
    events[name] = {"EventType": kind, "Resources": [name], "NotBefore": email.utils.formatdate(time.time() + seconds, usegmt=True)}


def wave(url, ahead, going):
    events.clear()
    with Fleet() as fleet:
        names = [fleet.spot([i], "--cloud", "azure", "--metadata-url", f"{url}/n{i}")[0] for i in range(1, 7)]
        fleet.found(12)
        client = fleet.gateway()
        saved = save(client, {f"cart:{i}": os.urandom(1000) for i in range(200)})

        def held():
            return next(m["replicas"] for m in fleet.status()["machines"] if m["name"] == "n1")
        if not CONTROL:
            announce("Redeploy", "n1", ahead)
            if ahead > 3600:
                time.sleep(12)
                expect(held() == 12, f"{ahead} s before its deadline, the machine holds {held()} of 12 replicas")
            else:
                expect(within(40, lambda: held() == 0), f"40 s after its notice, the machine holds {held()} replicas")
        for name in names[-going:]:
            announce("Preempt", name, NOTICE)
        time.sleep(NOTICE)
        fleet.kill(*names[-going:])
        when = f"after {going} machines went beside one with {ahead} s of notice"
        expect_saved(client, saved, 5, when)
        if going <= 3:
            refused = [reply for reply in client.pipeline([("SET", key, "x") for key in saved]) if reply != "OK"]
            expect(not refused, f"{when}, {len(refused)} of {len(saved)} writes got {refused[:1]}")


def story():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Metadata)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for ahead, going in (7 * 86400, 5), (300, 3), (300, 5):
        wave(f"http://127.0.0.1:{server.server_port}", ahead, going)
    return "the machine that left later kept every key"


check(story)
