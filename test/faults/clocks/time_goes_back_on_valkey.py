#!/usr/bin/env python3
"""A Valkey's clock is stepped back by two minutes between two scripts that return TIME.

Right: TIME falls, as it does in spotkv after a large step. Control: the clock is left alone. It needs Debian's libfaketime."""
import glob

import lib
from lib import *
from valkeys import Valkey


def story():
    libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    need(libraries, "libfaketime is missing")
    clock = f"{lib._root}/clock"

    def step(offset):
        with open(clock + ".new", "w") as file:
            file.write(offset)
        os.rename(file.name, clock)

    step("+0")
    valkey = Valkey(LD_PRELOAD=libraries[0], FAKETIME_TIMESTAMP_FILE=clock, FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="1")
    before = int(valkey("EVAL", "return redis.call('time')[1]", 0))
    step("+0" if CONTROL else "-120")
    time.sleep(1.5)
    change = int(valkey("EVAL", "return redis.call('time')[1]", 0)) - before
    finding = f"TIME moved by {change} s between the scripts"
    expect((change < 0) != CONTROL, finding)
    return finding


check(story)
