#!/usr/bin/env python3
"""Four machines go on from copies of their disks. All machines lose power, and the four discarded originals are started too.

Right: one of each pair gives way, and every shard heals by itself. It goes wrong in some runs only.
Control: no disk is copied.
"""
import os
import runpy

os.environ.update(STORY="moved", DISKS="4", TWINS="4")
runpy.run_path(os.path.join(os.path.dirname(__file__), "old_disks_under_load.py"))
