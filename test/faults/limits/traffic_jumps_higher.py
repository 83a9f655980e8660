#!/usr/bin/env python3
"""Plays traffic_jump_fails_requests.py with jumps to two and a half times its rate.

Right: what does not fit is refused, and nothing else fails.
"""
import os
import sys

check = os.path.join(os.path.dirname(os.path.abspath(__file__)), "traffic_jump_fails_requests.py")
os.execve(sys.executable, [sys.executable, check], {"RATE": "400", **os.environ})
