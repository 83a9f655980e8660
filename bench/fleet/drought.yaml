description: Disks are 60% full of voters, a quarter of the fleet goes, and no replacement comes. Every release can play this file.
extends: [calm.yaml]
data: {disk_full: 0.6}
duration: 150s
events:
  - {at: 60s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, p99: 50ms, disk_use: 1, healthy_at_end: true, majority_kept: true}
