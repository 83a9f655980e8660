#!/usr/bin/env python3
"""As moment_has_a_later_write_alone, with the writes sent through two gateways in turn."""
import os
import sys

os.execve(sys.executable, [sys.executable, os.path.join(os.path.dirname(__file__), "moment_has_a_later_write_alone.py")], {**os.environ, "GATEWAYS": "2"})
