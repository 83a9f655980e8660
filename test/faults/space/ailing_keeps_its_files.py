#!/usr/bin/env python3
"""The control of spent_then_drop.py: a filled node that its shards never needed stays ailing, and takes entries until it is replaced.

Right: it then gets the space of its replicas back.
"""
import os
import runpy
import sys

sys.argv[1:] = ["control"]
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "spent_then_drop.py"), run_name="__main__")
