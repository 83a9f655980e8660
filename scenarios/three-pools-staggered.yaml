description: A pool gets notice, and two more 10 s later, when many of its voters have just been replaced by standbys in them.
extends: [three-pools.yaml]
duration: 70s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 30s, do: reclaim, pools: [m5d.b, m6id.c], notice: 30s}
# The first release refused no write (one run, on a busy box).
limits: {client_errors: 0, refused_shard_seconds: 0, healthy_at_end: true, majority_kept: true}
