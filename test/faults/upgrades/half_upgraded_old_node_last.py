#!/usr/bin/env python3
"""As half_upgraded_shutdown.py, but the signals are 7 s apart, and a node of release 0.7 gets the last.

Right: every saved key can be read after the reboot.
"""
import os
import runpy

os.environ.setdefault("LAST", "old")
os.environ.setdefault("GAP", "7")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "half_upgraded_shutdown.py"), run_name="__main__")
