#!/usr/bin/env python3
"""Plays history.py in the mode shrink, with a seed in which a cell of twelve loses six machines and the other six are then killed and restarted.

Right: no lock outlives its time by over a second.
"""
import os
import sys

history = os.path.join(os.path.dirname(os.path.abspath(__file__)), "history.py")
os.execve(sys.executable, [sys.executable, history, *sys.argv[1:]], {**os.environ, "MODE": "shrink", "SEED": "637975", "SECONDS_": "45"})
