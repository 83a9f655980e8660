#!/usr/bin/env python3
"""The orders of hot_transactions_collapse.py come through 256 gateways, each at random.

Right: the cluster goes on serving near its capacity, and refuses the rest. The control offers half of the capacity.
"""
import os
import runpy

os.environ.setdefault("GATEWAYS", "256")
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "hot_transactions_collapse.py"))
