"""Reads the events of `go test -json`, and fails for each test that checks less than it seems to.

That is a test that skips for a reason which skips.txt does not name, or an open bug's test that no longer shows its bug.
"""
import collections
import json
import pathlib
import sys


def allowed_reasons() -> list[str]:
    lines = pathlib.Path(__file__).with_name("skips.txt").read_text().splitlines()
    return [line for line in lines if line and not line.startswith("#")]


def complaints(events: list[dict]) -> list[str]:
    reasons = allowed_reasons()
    output: dict[tuple[str, str], str] = collections.defaultdict(str)
    skipped: set[tuple[str, str]] = set()
    found = []
    for event in events:
        package, test = event.get("Package", ""), event.get("Test", "")
        is_open_bug = test.startswith("TestOpenBug")
        if not test:
            continue
        if event["Action"] == "output":
            output[package, test] += event["Output"]
        elif event["Action"] == "skip":
            skipped.add((package, test.partition("/")[0]))
            if not is_open_bug and not any(reason in output[package, test] for reason in reasons):
                found.append(f"--- FAIL: {test} of {package} skips, and .ci/skips.txt does not allow that\n{output[package, test]}")
        elif event["Action"] == "pass" and is_open_bug and "/" not in test and (package, test) not in skipped:
            found.append(f"--- FAIL: {test} of {package} no longer shows its bug. Make it an ordinary test, or make it show the bug again")
    return found


if problems := complaints([json.loads(line) for line in sys.stdin]):
    sys.exit("\n".join(problems))
