#!/usr/bin/env python3
"""INCRBYFLOAT meets a text that is no number: a zero, an exponent past 64 bits, and then anything.

Right: an error, as in Valkey, and the text is kept.
Control: the exponent is short.
"""
import sys

sys.dont_write_bytecode = True
from lib import *

TEXT = b"0e99ab" if CONTROL else b"0e99999999999999999999ab"


def story():
    _, client = small_cluster(1, nodes=5)
    need(client.insist("SET", "k", TEXT) == "OK", "SET failed")
    reply = client("INCRBYFLOAT", "k", 1)
    expect(isinstance(reply, Err) and client("GET", "k") == TEXT, f"INCRBYFLOAT of {TEXT} answers {reply}")
    return reply


check(story)
