"""A mock of AWS's metadata service, on this machine."""
import http.server

from lib import *


class Metadata:
    def __init__(self):
        items = self.items = {"token": "token", "availability-zone-id": "z", "instance-type": "t"}

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                text = items.get(self.path.rsplit("/", 1)[-1], "")
                self.send_response(200 if text else 404)
                self.send_header("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "21600")
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                self.wfile.write(text.encode())

            do_PUT = do_GET

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.flags = ["--cloud", "aws", "--metadata-url", f"http://127.0.0.1:{server.server_port}"]

    def announce(self, seconds):
        """Gives a spot notice, and returns its deadline."""
        deadline = int(time.time() + seconds)
        self.items["instance-action"] = json.dumps({"action": "terminate", "time": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(deadline))})
        return deadline
