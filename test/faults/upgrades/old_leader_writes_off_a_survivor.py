#!/usr/bin/env python3
"""FORM=restart of notices_seconds_apart_lose_writes.py, on release 0.8 (LAST_SPOTKV). The machine that stays is down for its upgrade.

Right: every confirmed write is read, if need be after `recover --accept-data-loss`.
Control: all notices come with the first.
"""
import os

os.environ["FORM"] = "restart"
from old_leader_loses_writes import *

check(lambda: story(five_old_pools), private=True)
