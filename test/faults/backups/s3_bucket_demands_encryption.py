#!/usr/bin/env python3
"""A bucket's policy denies every upload that does not ask for server-side encryption, as many companies' do.

Right: with --s3-encryption the backup is made, by the nodes too.
Control: the bucket has no such policy.
"""
from bucket import *


def story():
    fleet, client = small_cluster(4)
    save(client, {f"order:{i}": b"placed" for i in range(100)})
    bucket = Bucket(fleet)
    bucket.rule = lambda r: not CONTROL and r.command == "PUT" and "X-Amz-Server-Side-Encryption" not in r.headers and (403, "AccessDenied")
    done = fleet.command("backup", "--to", "s3://shop/monday", *bucket.flags, "--s3-encryption=aws:kms")
    expect(done.returncode == 0, f"no backup can be made: {last_words(done)}")
    expect("this process" not in done.stderr, "the nodes cannot upload")
    return "the backup is made"


check(story, private=True)
