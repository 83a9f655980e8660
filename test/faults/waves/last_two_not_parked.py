#!/usr/bin/env python3
"""A mock cloud gives three of a cell's five machines 30 s of notice, and 24 s later the other two. Replacements start just after the
first three are taken, while the last two have over 20 s left. No machine that is taken returns.

Right: the shards park on the last two (P19), and move to the replacements. No write goes missing (P6).
Control: the last two get their notice once the first three have gone.
"""
from preemption import *

check(lambda: two_batches(2))
