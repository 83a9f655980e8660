#!/usr/bin/env python3
"""The cases of phpredis_hides_errors.py that only read: SCAN, HSCAN and hGetAll, while a shard is away for 6 s.

Right: each call gives the right answer or throws.
Control: no node is paused.
"""
from lib import *


def story():
    script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "phpredis_hides_errors.py")
    ended = subprocess.run([sys.executable, script, *sys.argv[1:]], env={**os.environ, "READS": "1"}, capture_output=True, text=True)
    finding = ended.stdout.strip().splitlines()[-1].partition(": ")[2]
    need(ended.returncode in (0, 1), finding)
    expect(ended.returncode == 0, finding)
    return finding


check(story)
