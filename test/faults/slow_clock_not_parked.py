#!/usr/bin/env python3
"""Three of five machines get half a minute of notice from a mock of AWS's metadata service, and are then killed.
The clock of one is BEHIND (6) seconds slow, or fast if that is negative.

Right: the shards park, so every saved key can be read after the deadline.
Control: all clocks are right.
"""
import http.server

from lib import *
from skew import Clocks

BEHIND = 0 if CONTROL else int(os.environ.get("BEHIND", 6))


class Metadata(http.server.BaseHTTPRequestHandler):
    items = {"token": "token", "availability-zone-id": "z", "instance-type": "t"}

    def do_GET(self):
        text = self.items.get(self.path.rsplit("/", 1)[-1], "")
        self.send_response(200 if text else 404)
        self.send_header("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "21600")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    do_PUT = do_GET

    def log_message(self, *_):
        pass


def story():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Metadata)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    fleet = Clocks()
    fleet.clocks(-BEHIND, "n5")
    fleet.spot([1, 2])
    doomed = fleet.spot([3, 4, 5], "--cloud", "aws", "--metadata-url", f"http://127.0.0.1:{server.server_port}")
    fleet.found(8)
    client = fleet.gateway()
    saved = save(client, {f"cart{i}": b"%d" % i for i in range(40)})
    deadline = int(time.time() + 32)
    Metadata.items["instance-action"] = json.dumps({"action": "terminate", "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))})
    time.sleep(deadline - time.time())
    fleet.kill(*doomed)
    expect_saved(client, saved, 20, "after the deadline")
    return "every saved key can be read"


check(story)
