"""What the workloads share. Any error or wrong answer is fatal."""

import contextlib
import select
import subprocess
import sys

PATIENCE = 120  # seconds for a job or a message


def expect(got, want):
    if got != want:
        raise AssertionError(f"got {got!r}, want {want!r}")


def rounds(play, pause=0.2):
    """Plays round 1, prints "ready", and goes on until the input ends."""
    play(n := 1)
    print("ready", flush=True)
    while not select.select([sys.stdin], [], [], pause)[0]:
        play(n := n + 1)
    print(n, "rounds")


@contextlib.contextmanager
def worker(*command):
    """Runs a library's own worker, which must last."""
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=sys.stderr) as process:
        try:
            yield
            expect(process.poll(), None)
        finally:
            process.terminate()
