#!/usr/bin/env python3
"""A mock cloud gives four of a cell's five machines 30 s of notice, and 24 s later the last one. Replacements start just
after the first four are taken, while the last one has over 20 s left. No machine that is taken returns.

Right: the shards park on the last one (P19), and move to the replacements. No write goes missing (P6).
Control: the last one gets its notice once the first four have gone.
"""
from preemption import *

check(lambda: two_batches(1))
