#!/usr/bin/env python3
"""As stop_all_then_zone.py, but with five nodes, of which a zone of two stays away.

Right: the other three serve every key.
"""
import os
import runpy

os.environ.setdefault("NODES", "5")
os.environ.setdefault("ZONE", "z1")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "stop_all_then_zone.py"), run_name="__main__")
