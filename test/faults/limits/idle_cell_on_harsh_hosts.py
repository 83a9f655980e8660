#!/usr/bin/env python3
"""Plays idle_cell_called_overloaded.py with twice the traffic, and with packets that are held up longer: at the gateways by 80 ms each way on
average, and at the nodes by 20.

Right: all is served, late by those delays.
"""
import os
import sys

check = os.path.join(os.path.dirname(os.path.abspath(__file__)), "idle_cell_called_overloaded.py")
os.execve(sys.executable, [sys.executable, check], {"RATE": "320", "SLICE": "0.1", "NODE_SLICE": "0.04", **os.environ})
