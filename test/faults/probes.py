"""Asks a process's HTTP port as an orchestrator does."""
import urllib.error
import urllib.request


def readiness(address):
    """The status and text of /readyz. The status is None if nothing listens."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/readyz", timeout=5) as reply:
            return reply.status, reply.read().decode().strip()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode().strip()
    except OSError as e:
        return None, str(e)
