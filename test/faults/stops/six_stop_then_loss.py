#!/usr/bin/env python3
"""As clean_stop_then_loss.py, but with six nodes.

Right: five of six serve every key after the reboot.
"""
import os
import runpy

os.environ.setdefault("NODES", "6")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "clean_stop_then_loss.py"), run_name="__main__")
