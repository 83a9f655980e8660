description: The wave with a third of the data and short waits, to time the rebuild of standbys on one real disk.
# DIR=/var/tmp bench/fleet/one-box bench/fleet/rebuild.yaml takes about two minutes and 25 GB.
extends: [calm.yaml]
data: {replicas_per_node: 167, mb_per_node: 600}
replacements: {after: 5s}
duration: 60s
heal_within: 2m
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 15s}
limits: {client_errors: 0, p99_over_calm: 1.3, standbys: 45s, healthy_at_end: true, majority_kept: true}
