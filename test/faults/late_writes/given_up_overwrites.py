#!/usr/bin/env python3
"""The cases of given_up_other_gateway.py in which the first client closes or loses its connection. At the second gateway it only writes.

Right: a key that was confirmed as new stays new. On starved processors the case closed can meet an open bug: its two writes, 20 ms apart,
may then be sent within the leeway of each other.
Control: the client goes on at the first gateway. Needs nft.
"""
import sys

sys.dont_write_bytecode = True
from given_up_other_gateway import story
from lib import *

check(lambda: story("closed,killed,closed-blip", reads=False), private=True)
