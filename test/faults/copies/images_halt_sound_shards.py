#!/usr/bin/env python3
"""As images_from_before_an_upgrade_win.py.

Right: the true shards go on serving, with no operator.
"""
import os
import runpy

os.environ["NO_OPERATOR"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "images_from_before_an_upgrade_win.py"))
