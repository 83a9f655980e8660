#!/usr/bin/env python3
"""Plays bulk_load_collapses.py with clients that wait two minutes for their replies. Theirs give up after 10 s, and the links need 20 s for what is in flight.

Right: the load is slowed. No write is refused, and none fails.
"""
import os
import sys

check = os.path.join(os.path.dirname(os.path.abspath(__file__)), "bulk_load_collapses.py")
os.execve(sys.executable, [sys.executable, check], {**os.environ, "PATIENT": "1"})
