#!/usr/bin/env python3
"""The case WATCH of successor_ioredis.py, with `watch` called on the application's own client, which reconnects.

Right: no two confirmed transactions started from the same value.
Control: no gateway restarts.
"""
from lib import *


def story():
    script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "successor_ioredis.py")
    ended = subprocess.run([sys.executable, script, *sys.argv[1:]], env={**os.environ, "CASES": "WATCH", "PLAIN": "1"}, capture_output=True, text=True)
    finding = ended.stdout.strip().splitlines()[-1].partition(": ")[2]
    need(ended.returncode in (0, 1), finding)
    expect(ended.returncode == 0, finding)
    return finding


check(story)
