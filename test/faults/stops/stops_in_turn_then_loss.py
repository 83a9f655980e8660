#!/usr/bin/env python3
"""As clean_stop_then_loss.py, but the nodes get SIGUSR1 one after another.

Right: four of five serve every key after the reboot.
"""
import os
import runpy

os.environ.setdefault("ORDER", "turn")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "clean_stop_then_loss.py"), run_name="__main__")
