#!/usr/bin/env python3
"""ban_with_large_values.py on a link of 52 Mbit/s, of which the service takes four fifths.

Right: from 3 s after the nodes woke, no write fails.
Control: there is no pause.
"""
import sys

sys.dont_write_bytecode = True
from ban_with_large_values import story
from lib import *

check(lambda: story("52mbit"), private=True)
