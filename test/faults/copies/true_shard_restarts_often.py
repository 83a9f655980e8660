#!/usr/bin/env python3
"""As former_self_outlasts_four_revivals.py, but it is the true nodes that restart."""
import os
import runpy
import sys

sys.argv.append("ours")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "former_self_outlasts_four_revivals.py"))
