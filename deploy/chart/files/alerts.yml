# Prometheus alert rules. docs/monitoring.md has the scrape jobs that they expect,
# and what to do about each. Several processes report the cluster, and one that cannot
# reach a cell counts its shards as unavailable and without copies. So those rules take
# the least of the reports, and the others the greatest.
groups:
  - name: spotkv
    rules:
      - alert: SpotkvShardsUnavailable
        expr: min by (cluster) (spotkv_cluster_shards{state="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards take neither reads nor writes"
      - alert: SpotkvShardsParked
        expr: max by (cluster) (spotkv_cluster_shards{state="parked"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards refuse writes until three pools hold a copy"
      - alert: SpotkvShardsAtRisk
        expr: min by (cluster) (sum without (copies) (spotkv_cluster_shards_by_safe_copies{copies=~"[0-3]"})) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have three safe copies or fewer"
      - alert: SpotkvShardsDegraded
        expr: max by (cluster) (spotkv_cluster_shards{state="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards are not back to five copies, well spread over zones"
      - alert: SpotkvStandbysMissing
        # A large fleet is always rebuilding a few in a hundred. None is wanted while they are off, or with five pools.
        expr: max by (cluster) (spotkv_cluster_standbys_wanted - spotkv_cluster_standbys > spotkv_cluster_standbys_wanted / 10)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have no standby, so a wave would have to copy them against its deadline"
      - alert: SpotkvClusterUnreachable
        # A cluster is known by its targets, or for a day after discovery has lost them all.
        expr: |
          (max by (cluster) (up{job="spotkv-cluster"}) or max by (cluster) (max_over_time(spotkv_cluster_up[1d])))
            unless on (cluster) spotkv_cluster_up == 1
          or on () absent(spotkv_cluster_up)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No process can report the state of the cluster
      - alert: SpotkvNoGateway
        # A cluster may have only Go clients. So it is known to need gateways by having had one in the last day.
        expr: |
          max by (cluster) (max_over_time(spotkv_ready{role="gateway"}[1d]))
            unless on (cluster) spotkv_ready{role="gateway"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No gateway is ready, so no Redis client is served
      - alert: SpotkvGatewayDown
        expr: |
          max by (cluster, instance) (max_over_time(spotkv_ready{role="gateway"}[1d]))
            and on (cluster, instance) up
            unless on (cluster, instance) spotkv_ready == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} is dead, or cannot reach the cluster"
      - alert: SpotkvCommandsFailing
        expr: sum by (cluster) (rate(spotkv_gateway_failures_total[2m])) > 0.001 * sum by (cluster) (rate(spotkv_gateway_commands_total[2m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize }} commands a second get NOTAPPLIED or UNKNOWN"
      - alert: SpotkvSlow
        expr: histogram_quantile(0.99, sum by (cluster, kind, le) (rate(spotkv_gateway_call_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The p99 of {{ $labels.kind }}s is {{ $value | humanizeDuration }}"
      - record: cluster:spot_pools:count
        expr: |
          count by (cluster) (max by (cluster, pool) (spotkv_pool_machines{state="staying", market="spot"}) > 0)
          or 0 * max by (cluster) (spotkv_cluster_up == 1)
      - alert: SpotkvFewPools
        # Five are enough for a cluster that was built on five.
        expr: cluster:spot_pools:count < 5 or cluster:spot_pools:count == 5 < max_over_time(cluster:spot_pools:count[1d])
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $value }} spot pools have machines, so the loss of one cannot be repaired on spot"
      - alert: SpotkvPoolShort
        expr: max by (cluster, pool) (spotkv_pool_machines_wanted) - max by (cluster, pool) (spotkv_pool_machines{state="staying"}) > 0
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: "Pool {{ $labels.pool }} lacks {{ $value }} machines"
      - record: cluster:on_demand_machines:count
        # A reporter that cannot reach a cell would miss its machines.
        expr: |
          max by (cluster) (sum by (cluster, instance) (spotkv_pool_machines{state="staying", market="on-demand"}))
          or 0 * max by (cluster) (spotkv_cluster_up == 1)
      - alert: SpotkvOnDemandLost
        # The cluster forgets a dead machine after ten minutes, and then no longer wants it. One machine is always too few.
        expr: cluster:on_demand_machines:count < max_over_time(cluster:on_demand_machines:count[1d]) or cluster:on_demand_machines:count == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Only {{ $value }} on-demand machines are left to be the seeds and to hold the anchors"
      - alert: SpotkvSeedLost
        # The autoscaler's stand-in silences SpotkvOnDemandLost, but new machines cannot join through it.
        expr: max by (cluster) (spotkv_autoscaler_lost_seeds) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} seeds are lost, and new machines can join only through the others"
      - alert: SpotkvAnchorsMissing
        expr: |
          min by (cluster) (sum without (state) (spotkv_cluster_shards) - spotkv_cluster_anchored)
              > max by (cluster) (sum without (state) (spotkv_cluster_shards)) / 10
            and on (cluster) max_over_time(cluster:on_demand_machines:count[7d]) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have no anchor, and would be lost with the spot machines"
      - alert: SpotkvBackupOld
        # The time that it takes to make a backup adds to its age, so one interval would be too strict.
        expr: time() - max by (cluster) (spotkv_backup_covered_timestamp_seconds) > 2 * max by (cluster) (spotkv_backup_interval_seconds)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: No whole backup is younger than twice the interval
      - alert: SpotkvBackupsNotRunning
        expr: max by (cluster) (spotkv_cluster_up) unless on (cluster) spotkv_backup_interval_seconds
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No process takes backups of the cluster
      - alert: SpotkvFeedLate
        # The range keeps it firing once the shipper has died.
        expr: time() - max by (cluster) (max_over_time(spotkv_feed_through_timestamp_seconds[6h])) > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The feed of changes is over a minute behind
      - alert: SpotkvFeedGap
        expr: sum by (cluster) (increase(spotkv_feed_gaps_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Changes are missing from the feed
      - alert: SpotkvFeedNeedsBase
        expr: max by (cluster) (spotkv_feed_needs_base) == 1
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: The feed of changes has had no whole base since it began, or since its last gap
      - alert: SpotkvFollowerLate
        # The range keeps it firing once the follower has died. One that is loading its first base reports 0.
        expr: time() - (max by (cluster) (max_over_time(spotkv_follow_through_timestamp_seconds[6h])) > 0) > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The second region is over a minute behind, or its follower is dead
      - alert: SpotkvFollowerNeedsBase
        expr: max by (cluster) (max_over_time(spotkv_follow_through_timestamp_seconds[6h])) == 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: The second region has no whole base, so it cannot take over
      - alert: SpotkvCertificateExpiring
        expr: min by (cluster, port) (spotkv_certificate_expiry_timestamp_seconds) - time() < 7 * 86400
        # A renewal reaches the processes at different times.
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of the {{ $labels.port }} port has under a week left"
      - alert: SpotkvMachineFull
        expr: spotkv_node_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full. A shard refuses new data unless three of its voters have room"
      - alert: SpotkvDiskLow
        expr: spotkv_node_disk_free_bytes < spotkv_node_replica_bytes / 4 or spotkv_node_disk_free_bytes < 1e9
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanize }}B of free disk"
      - alert: SpotkvResourceLow
        expr: spotkv_node_resource_low == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is running out of inodes or file descriptors"
      - alert: SpotkvDiskAiling
        expr: spotkv_node_ailing == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is hung or takes no writes"
      - alert: SpotkvDiskDamaging
        expr: increase(spotkv_node_damaged_replicas_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} has damaged a replica"
      - alert: SpotkvMachineSlow
        expr: spotkv_node_slow == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its neighbours, and its work is moved elsewhere"
      - alert: SpotkvNoticesUnreadable
        expr: spotkv_node_metadata_up == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot read its notices, and would be lost without warning"
      - alert: SpotkvNodeSaturated
        expr: rate(spotkv_node_busy_seconds_total[5m]) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The thread of {{ $labels.instance }} is {{ $value | humanizePercentage }} busy"
