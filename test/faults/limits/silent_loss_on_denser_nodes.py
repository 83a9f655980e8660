#!/usr/bin/env python3
"""As silent_loss_election_storm, with 5,100 replicas a node. One survivor has only two fifths of its time."""
import os
import sys

os.execve(sys.executable, [sys.executable, os.path.join(os.path.dirname(__file__), "silent_loss_election_storm.py")], {**os.environ, "SHARDS": "12000"})
