#!/usr/bin/env python3
"""The shipper writes to a directory, which `rclone serve s3` serves to the second region. The first command of a planned cut-over ends the feed,
the operator calls it off with `import --abandon`, and the first cluster takes an order. Somebody then runs the second command.

Right: that command fails, and only the first cluster takes writes. CONTROL=1 has the second region read the directory itself.
It needs `rclone`.
"""
from feeds import *


def story():
    need(shutil.which("rclone"), "rclone is not installed")
    (east, first), (west, second) = small_cluster(2, nodes=5), small_cluster(2, nodes=5)
    os.mkdir(east.path("bucket"))
    feed, port = Feed(east, "bucket/feed"), free_port()
    feed.ship()
    feed.await_base()
    server = subprocess.Popen(["rclone", "serve", "s3", east.dir, "--addr", f"127.0.0.1:{port}", "--auth-key", "key,secret", "--dir-cache-time", "0s", "--config", ""],
                              stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    server.ends_by = signal.SIGKILL
    lib._processes.append(server)
    west.environment.update(AWS_ACCESS_KEY_ID="key", AWS_SECRET_ACCESS_KEY="secret", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")
    follow = "import", "--seed", west.seeds, "--follow", *([feed.place] if CONTROL else ["s3://bucket/feed", "--s3-endpoint", f"http://127.0.0.1:{port}"])
    west.start("follower", *follow)
    need(within(30, lambda: "lag" in log_of(west, "follower")), f"the follower does not follow: {log_of(west, 'follower')[-300:]}")
    need((done := east.command("backup", "--to", feed.place, "--cut-over")).returncode == 0, done.stderr)
    need((done := east.command("import", "--abandon")).returncode == 0, done.stderr)
    save(first, {"order:1": b"paid"})
    done = west.spotkv(*follow, "--cut-over")
    replies = [str(client.insist("SET", "stock", 1, seconds=3))[:8] for client in (first, second)]
    expect(done.returncode == 1 and replies == ["OK", "READONLY"],
           f"the second command exits with {done.returncode} ({done.stdout}), the two clusters answer a write with {replies}, and the second has order:1 as {second('GET', 'order:1')}")
    return f"one cluster takes writes: {done.stderr}"


check(story)
