description: Disks are 60% full before any standby, a quarter of the fleet goes, and replacements are eight minutes away.
extends: [wave-pipelined.yaml]
data: {disk_full: 0.6}
replacements: {after: 8m}
duration: 100s
limits: {disk_use: 1, bytes_over_mean: 1.15, load_over_mean: 1.5, client_errors: 0, healthy_at_end: true, majority_kept: true}
