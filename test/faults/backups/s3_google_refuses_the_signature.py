#!/usr/bin/env python3
"""A backup goes to a mock that acts as Google Cloud Storage's S3 endpoint does: its front end changes Accept-Encoding,
so a signature that covers that header never matches.

Right: the backup is made, and can be checked.
Control: the mock leaves the header alone.
"""

from bucket import *


def story():
    fleet, client = small_cluster(4)
    save(client, {f"order:{i}": b"placed" for i in range(100)})
    bucket = Bucket(fleet)
    bucket.rule = lambda r: not CONTROL and "accept-encoding" in r.headers["Authorization"] and (403, "SignatureDoesNotMatch")
    for words in ("backup", "--to"), ("restore", "--verify-only", "--from"):
        done = fleet.command(*words, "s3://shop/monday", *bucket.flags)
        expect(done.returncode == 0, f"{words[0]} fails: {last_words(done)}")
        expect("this process" not in done.stderr, f"in the {words[0]}, the nodes cannot use the bucket")
    return "the backup is made and checked"


check(story, private=True)
