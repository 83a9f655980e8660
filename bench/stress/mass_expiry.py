"""mass_expiry.py SHARDS KEYS: so many keys of 100 bytes expire at one moment. How fast is their space freed?"""

import os
import subprocess
import sys
import time

from lib import LOAD, Cluster, say

shards, keys = map(int, sys.argv[1:3])
with Cluster(shards=shards, memory=2048) as cluster:
    expiry = time.time() + 5 + keys / int(os.environ.get("IMPORT_RATE", 20000))
    rdb = f"{cluster.dir}/in.rdb"
    subprocess.run([LOAD, "-rdb", rdb, "-keys", str(keys), "-extra", str(int(expiry * 1000))], check=True)
    cluster.cli("import", "--from", rdb, "--keys", keys, "--rate-mb", 0)
    if time.time() > expiry:
        sys.exit("the keys expired during the import: lower $IMPORT_RATE")
    before = left = cluster.metrics(3)["spotkv_node_replica_bytes"]
    time.sleep(expiry - time.time())
    while left > before / 10 and time.time() < expiry + 30:
        time.sleep(0.5)
        left = cluster.metrics(3)["spotkv_node_replica_bytes"]
    say(f"{shards} shards: {keys * (1 - left / before) / (time.time() - expiry):.0f} keys freed a second")
