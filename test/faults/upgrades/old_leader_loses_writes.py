#!/usr/bin/env python3
"""The wave of notices_seconds_apart_lose_writes.py, while the five machines that go still run release 0.8 (LAST_SPOTKV).
The new machine runs today's program.

Right: every confirmed write is read, if need be after `recover --accept-data-loss`.
Control: all notices come with the first.
"""
import lib
from waves.notices_seconds_apart_lose_writes import *


def five_old_pools():
    need(E("LAST_SPOTKV"), "the earlier release is not named")
    new, lib._binary = lib._binary, E("LAST_SPOTKV")
    market = five_pools()
    lib._binary = market.binary = new
    return market


if __name__ == "__main__":
    check(lambda: story(five_old_pools), private=True)
