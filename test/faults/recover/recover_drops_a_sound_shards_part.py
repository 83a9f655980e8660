#!/usr/bin/env python3
"""As recover_drops_confirmed_transaction.py.

Right: a shard that has kept its majority has every confirmed write, whatever the plan says.
"""
import os
import runpy

os.environ["ONLY_LOST"] = "1"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "recover_drops_confirmed_transaction.py"))
