"""workers_go_on.py, with a pause of the gateway in place of the cluster's stall.

Right: every worker goes on. CONTROL=1 pauses a Valkey."""
import lib
from workers_go_on import story

lib.check(lambda: story("gateway"))
