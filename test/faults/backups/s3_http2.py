#!/usr/bin/env python3
"""A backup goes to an S3-compatible server over HTTPS. The server offers HTTP/2 beside HTTP/1.1, as most do.

Right: the backup succeeds, and `restore --verify-only` reads it back, by either protocol. That is tried with the
server's certificate in AWS_CA_BUNDLE, and with it among the system's roots (SSL_CERT_FILE), as a public one would be.
Control: the same server offers only HTTP/1.1.
Needs `go`, to build s3_https_server.go.
"""
import os
import subprocess
import sys

sys.dont_write_bytecode = True
from lib import *


def story():
    fleet, client = small_cluster(4)
    save(client, {f"order:{i}": b"placed" for i in range(100)})
    system("go", "build", "-o", fleet.path("server"), os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "testdata", "s3_https_server.go"))
    address, certificate = free_address(), fleet.path("server.pem")
    server = subprocess.Popen([fleet.path("server"), address, certificate, "http1" if CONTROL else "both"],
                              stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    need(within(10, lambda: os.path.exists(certificate) and os.path.getsize(certificate)), "the server did not start")
    plain = {k: v for k, v in fleet.environment.items() if not k.startswith(("AWS_", "SSL_")) and "proxy" not in k.lower()}
    plain.update(AWS_ACCESS_KEY_ID="mock", AWS_SECRET_ACCESS_KEY="mock", AWS_EC2_METADATA_DISABLED="true", HOME=fleet.dir)
    flags = "--s3-endpoint", f"https://{address}", "--patience", "5s"

    def round_trip(variable):
        fleet.environment = {**plain, variable: certificate}
        done = fleet.command("backup", "--to", f"s3://shop/{variable}", *flags)
        expect(done.returncode == 0, f"the backup failed: {done.stderr.strip().splitlines()[-1:]}")
        done = fleet.spotkv("restore", "--verify-only", "--from", f"s3://shop/{variable}", *flags)
        expect(done.returncode == 0, f"the backup cannot be read: {done.stderr.strip().splitlines()[-1:]}")
        return "backed up and verified"

    try:
        return every_case({variable: lambda v=variable: round_trip(v) for variable in ("SSL_CERT_FILE", "AWS_CA_BUNDLE")})
    finally:
        server.kill()


check(story)
