# promtool test rules deploy/alerts_test.yml
# In each case the cluster a is in trouble, and the others only look it.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: one badly connected reporter pages nobody
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_shards{cluster="a", instance="1", state="unavailable"}', values: 3x5}
      - {series: 'spotkv_cluster_shards{cluster="a", instance="2", state="unavailable"}', values: 500x5}
      - {series: 'spotkv_cluster_shards{cluster="b", instance="1", state="unavailable"}', values: 0x5}
      - {series: 'spotkv_cluster_shards{cluster="b", instance="2", state="unavailable"}', values: 500x5}
    alert_rule_test:
      - {eval_time: 0s, alertname: SpotkvShardsUnavailable}
      - eval_time: 1m
        alertname: SpotkvShardsUnavailable
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "3 shards take neither reads nor writes"}
  - name: nor does it hide parked shards
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_shards{cluster="a", instance="1", state="parked"}', values: 2x5}
      - {series: 'spotkv_cluster_shards{cluster="a", instance="2", state="parked"}', values: 0x5}
      - {series: 'spotkv_cluster_shards{cluster="b", instance="1", state="parked"}', values: 0x5}
    alert_rule_test:
      - {eval_time: 30s, alertname: SpotkvShardsParked}
      - eval_time: 2m
        alertname: SpotkvShardsParked
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "2 shards refuse writes until three pools hold a copy"}
  - name: shards at risk
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="a", instance="1", copies="2"}', values: 1x9}
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="a", instance="1", copies="3"}', values: 4x9}
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="a", instance="2", copies="0"}', values: 500x9}
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="b", instance="1", copies="0"}', values: 0x9}
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="b", instance="1", copies="4"}', values: 80x9}
      - {series: 'spotkv_cluster_shards_by_safe_copies{cluster="b", instance="2", copies="0"}', values: 500x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvShardsAtRisk}
      - eval_time: 6m
        alertname: SpotkvShardsAtRisk
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "5 shards have three safe copies or fewer"}
  - name: a wave that is repaired in time is routine
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_shards{cluster="a", instance="1", state="degraded"}', values: 7x40}
      - {series: 'spotkv_cluster_shards{cluster="b", instance="1", state="degraded"}', values: 90x20 0x20}
    alert_rule_test:
      - {eval_time: 29m, alertname: SpotkvShardsDegraded}
      - eval_time: 31m
        alertname: SpotkvShardsDegraded
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "7 shards are not back to five copies, well spread over zones"}
  - name: standbys that stay missing, beside those that come back, churn or are off
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_standbys_wanted{cluster="a", instance="1"}', values: 1000x70}
      - {series: 'spotkv_cluster_standbys{cluster="a", instance="1"}', values: 700x70}
      - {series: 'spotkv_cluster_standbys_wanted{cluster="a", instance="sees-one-cell"}', values: 500x70}
      - {series: 'spotkv_cluster_standbys{cluster="a", instance="sees-one-cell"}', values: 500x70}
      - {series: 'spotkv_cluster_standbys_wanted{cluster="wave", instance="1"}', values: 1000x70}
      - {series: 'spotkv_cluster_standbys{cluster="wave", instance="1"}', values: 0x30 1000x39}
      - {series: 'spotkv_cluster_standbys_wanted{cluster="churn", instance="1"}', values: 1000x70}
      - {series: 'spotkv_cluster_standbys{cluster="churn", instance="1"}', values: 950x70}
      - {series: 'spotkv_cluster_standbys_wanted{cluster="off", instance="1"}', values: 0x70}
      - {series: 'spotkv_cluster_standbys{cluster="off", instance="1"}', values: 0x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: SpotkvStandbysMissing}
      - eval_time: 61m
        alertname: SpotkvStandbysMissing
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "300 shards have no standby, so a wave would have to copy them against its deadline"}
  - name: a cluster that is cut off, down, or gone from discovery, beside one that is well
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_up{cluster="a", instance="1"}', values: 0x9}
      - {series: 'spotkv_cluster_up{cluster="b", instance="1"}', values: 1x9}
      - {series: 'spotkv_cluster_up{cluster="b", instance="2"}', values: 0x9}
      - {series: 'up{job="spotkv-cluster", cluster="down", instance="1"}', values: 0x9}
      - {series: 'spotkv_cluster_up{cluster="gone", instance="1"}', values: 1 stale}
    alert_rule_test:
      - {eval_time: 30s, alertname: SpotkvClusterUnreachable}
      - eval_time: 5m
        alertname: SpotkvClusterUnreachable
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "No process can report the state of the cluster"}
          - exp_labels: {cluster: down, severity: page}
            exp_annotations: {summary: "No process can report the state of the cluster"}
          - exp_labels: {cluster: gone, severity: page}
            exp_annotations: {summary: "No process can report the state of the cluster"}
  - name: nothing is scraped at all
    interval: 1m
    input_series: []
    alert_rule_test:
      - {eval_time: 30s, alertname: SpotkvClusterUnreachable}
      - eval_time: 2m
        alertname: SpotkvClusterUnreachable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No process can report the state of the cluster"}
  - name: failing commands, through a missed scrape
    interval: 15s
    input_series:
      - {series: 'spotkv_gateway_commands_total{cluster="a", instance="1"}', values: 0+15000x7 _ 135000+15000x20}
      - {series: 'spotkv_gateway_failures_total{cluster="a", instance="1", reply="UNKNOWN"}', values: 0+30x7 _ 270+30x20}
      - {series: 'spotkv_gateway_commands_total{cluster="b", instance="1"}', values: 0+15000x30}
      - {series: 'spotkv_gateway_failures_total{cluster="b", instance="1", reply="UNKNOWN"}', values: 0+10x30}
    alert_rule_test:
      - {eval_time: 1m, alertname: SpotkvCommandsFailing}
      - eval_time: 3m
        alertname: SpotkvCommandsFailing
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "2 commands a second get NOTAPPLIED or UNKNOWN"}
  - name: slow writes
    interval: 15s
    input_series:
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="write", le="0.05"}', values: 0+980x40}
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="write", le="0.1"}', values: 0+1000x40}
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="write", le="+Inf"}', values: 0+1000x40}
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="read", le="0.05"}', values: 0+995x40}
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="read", le="0.1"}', values: 0+1000x40}
      - {series: 'spotkv_gateway_call_seconds_bucket{cluster="a", instance="1", kind="read", le="+Inf"}', values: 0+1000x40}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvSlow}
      - eval_time: 7m
        alertname: SpotkvSlow
        exp_alerts:
          - exp_labels: {cluster: a, kind: write, severity: page}
            exp_annotations: {summary: "The p99 of writes is 75ms"}
  - name: a sixth pool is lost, or none is left, but five were always enough
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_up{cluster="a", instance="1"}', values: 1x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="0", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="1", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="2", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="3", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="4", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="5", market="spot", state="staying"}', values: 2 0x30}
      - {series: 'spotkv_cluster_up{cluster="b", instance="1"}', values: 1x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="0", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="1", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="2", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="3", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="4", market="spot", state="staying"}', values: 2x30}
      - {series: 'spotkv_cluster_up{cluster="none", instance="1"}', values: 1x30}
    alert_rule_test:
      - {eval_time: 14m, alertname: SpotkvFewPools}
      - eval_time: 20m
        alertname: SpotkvFewPools
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "Only 5 spot pools have machines, so the loss of one cannot be repaired on spot"}
          - exp_labels: {cluster: none, severity: ticket}
            exp_annotations: {summary: "Only 0 spot pools have machines, so the loss of one cannot be repaired on spot"}
  - name: a short pool
    interval: 1m
    input_series:
      - {series: 'spotkv_pool_machines_wanted{cluster="a", instance="1", pool="p"}', values: 5x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="p", state="staying"}', values: 3x30}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="p", state="leaving"}', values: 2x30}
      - {series: 'spotkv_pool_machines_wanted{cluster="b", instance="1", pool="p"}', values: 5x30}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="p", state="staying"}', values: 6x30}
    alert_rule_test:
      - {eval_time: 19m, alertname: SpotkvPoolShort}
      - eval_time: 21m
        alertname: SpotkvPoolShort
        exp_alerts:
          - exp_labels: {cluster: a, pool: p, severity: ticket}
            exp_annotations: {summary: "Pool p lacks 2 machines"}
  - name: a full machine
    interval: 1m
    input_series:
      - {series: 'spotkv_node_full{cluster="a", instance="n1"}', values: 1x9}
      - {series: 'spotkv_node_full{cluster="b", instance="n2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 30s, alertname: SpotkvMachineFull}
      - eval_time: 2m
        alertname: SpotkvMachineFull
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: page}
            exp_annotations: {summary: "n1 is full. A shard refuses new data unless three of its voters have room"}
  - name: little disk, beside much data or none
    interval: 1m
    input_series:
      - {series: 'spotkv_node_disk_free_bytes{cluster="a", instance="n1"}', values: 4e9x20}
      - {series: 'spotkv_node_replica_bytes{cluster="a", instance="n1"}', values: 20e9x20}
      - {series: 'spotkv_node_disk_free_bytes{cluster="a", instance="n2"}', values: 5e8x20}
      - {series: 'spotkv_node_replica_bytes{cluster="a", instance="n2"}', values: 0x20}
      - {series: 'spotkv_node_disk_free_bytes{cluster="b", instance="n3"}', values: 6e9x20}
      - {series: 'spotkv_node_replica_bytes{cluster="b", instance="n3"}', values: 20e9x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: SpotkvDiskLow}
      - eval_time: 16m
        alertname: SpotkvDiskLow
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 has only 4GB of free disk"}
          - exp_labels: {cluster: a, instance: n2, severity: ticket}
            exp_annotations: {summary: "n2 has only 500MB of free disk"}
  - name: few inodes
    interval: 1m
    input_series:
      - {series: 'spotkv_node_resource_low{cluster="a", instance="n1"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvResourceLow}
      - eval_time: 6m
        alertname: SpotkvResourceLow
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 is running out of inodes or file descriptors"}
  - name: an ailing disk
    interval: 1m
    input_series:
      - {series: 'spotkv_node_ailing{cluster="a", instance="n1"}', values: 1x9}
      - {series: 'spotkv_node_ailing{cluster="b", instance="n2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvDiskAiling}
      - eval_time: 6m
        alertname: SpotkvDiskAiling
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "The disk of n1 is hung or takes no writes"}
  - name: a damaged replica
    interval: 1m
    input_series:
      - {series: 'spotkv_node_damaged_replicas_total{cluster="a", instance="n1"}', values: 0x4 1x70}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvDiskDamaging}
      - eval_time: 6m
        alertname: SpotkvDiskDamaging
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "The disk of n1 has damaged a replica"}
      - {eval_time: 70m, alertname: SpotkvDiskDamaging}
  - name: a slow machine
    interval: 1m
    input_series:
      - {series: 'spotkv_node_slow{cluster="a", instance="n1"}', values: 1x9}
      - {series: 'spotkv_node_slow{cluster="b", instance="n2"}', values: 0x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvMachineSlow}
      - eval_time: 6m
        alertname: SpotkvMachineSlow
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 is much slower than its neighbours, and its work is moved elsewhere"}
  - name: no notices
    interval: 1m
    input_series:
      - {series: 'spotkv_node_metadata_up{cluster="a", instance="n1"}', values: 0x9}
      - {series: 'spotkv_node_metadata_up{cluster="b", instance="n2"}', values: 1x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: SpotkvNoticesUnreadable}
      - eval_time: 6m
        alertname: SpotkvNoticesUnreadable
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "n1 cannot read its notices, and would be lost without warning"}
  - name: a saturated node
    interval: 1m
    input_series:
      - {series: 'spotkv_node_busy_seconds_total{cluster="a", instance="n1"}', values: 0+54x20}
      - {series: 'spotkv_node_busy_seconds_total{cluster="b", instance="n2"}', values: 0+42x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: SpotkvNodeSaturated}
      - eval_time: 17m
        alertname: SpotkvNodeSaturated
        exp_alerts:
          - exp_labels: {cluster: a, instance: n1, severity: ticket}
            exp_annotations: {summary: "The thread of n1 is 90% busy"}
  - name: gateways that are dead, unready or replaced
    interval: 1m
    input_series:
      - {series: 'spotkv_ready{cluster="a", instance="1", role="gateway"}', values: 1x2 stale}
      - {series: 'up{cluster="a", instance="1"}', values: 1x2 0x20}
      - {series: 'spotkv_ready{cluster="unready", instance="1", role="gateway"}', values: 1x2 0x20}
      - {series: 'spotkv_ready{cluster="gone", instance="1", role="gateway"}', values: 1x2 stale}
      - {series: 'spotkv_ready{cluster="b", instance="1", role="gateway"}', values: 1x2 stale}
      - {series: 'spotkv_ready{cluster="b", instance="2", role="gateway"}', values: 1x22}
      - {series: 'spotkv_ready{cluster="only-go", instance="1", role="node"}', values: 0x22}
    alert_rule_test:
      - {eval_time: 3m, alertname: SpotkvNoGateway}
      - eval_time: 5m
        alertname: SpotkvNoGateway
        exp_alerts:
          - exp_labels: {cluster: a, severity: page}
            exp_annotations: {summary: "No gateway is ready, so no Redis client is served"}
          - exp_labels: {cluster: gone, severity: page}
            exp_annotations: {summary: "No gateway is ready, so no Redis client is served"}
          - exp_labels: {cluster: unready, severity: page}
            exp_annotations: {summary: "No gateway is ready, so no Redis client is served"}
      - {eval_time: 12m, alertname: SpotkvGatewayDown}
      - eval_time: 14m
        alertname: SpotkvGatewayDown
        exp_alerts:
          - exp_labels: {cluster: a, instance: "1", severity: ticket}
            exp_annotations: {summary: "The gateway 1 is dead, or cannot reach the cluster"}
  - name: lost seeds, also once the cluster has forgotten them
    interval: 1m
    input_series:
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="x", market="on-demand", state="staying"}', values: 2x2 2x60}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="y", market="on-demand", state="staying"}', values: 3x2 0x10 stale}
      - {series: 'spotkv_pool_machines{cluster="one", instance="1", pool="x", market="on-demand", state="staying"}', values: 1x62}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="x", market="on-demand", state="staying"}', values: 5x2 4x9 5x50}
      - {series: 'spotkv_pool_machines{cluster="b", instance="2", pool="x", market="on-demand", state="staying"}', values: 2x62}
    alert_rule_test:
      - {eval_time: 14m, alertname: SpotkvOnDemandLost}
      - eval_time: 1h
        alertname: SpotkvOnDemandLost
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "Only 2 on-demand machines are left to be the seeds and to hold the anchors"}
          - exp_labels: {cluster: one, severity: ticket}
            exp_annotations: {summary: "Only 1 on-demand machines are left to be the seeds and to hold the anchors"}
  - name: anchors, where there are machines for them
    interval: 1m
    input_series:
      - {series: 'spotkv_cluster_shards{cluster="a", instance="1", state="healthy"}', values: 100x70}
      - {series: 'spotkv_cluster_anchored{cluster="a", instance="1"}', values: 40x70}
      - {series: 'spotkv_cluster_shards{cluster="b", instance="1", state="healthy"}', values: 100x70}
      - {series: 'spotkv_cluster_anchored{cluster="b", instance="1"}', values: 95x70}
      - {series: 'spotkv_cluster_shards{cluster="all-spot", instance="1", state="healthy"}', values: 100x70}
      - {series: 'spotkv_cluster_anchored{cluster="all-spot", instance="1"}', values: 0x70}
      - {series: 'spotkv_pool_machines{cluster="a", instance="1", pool="x", market="on-demand", state="staying"}', values: 2x70}
      - {series: 'spotkv_pool_machines{cluster="b", instance="1", pool="x", market="on-demand", state="staying"}', values: 5x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: SpotkvAnchorsMissing}
      - eval_time: 65m
        alertname: SpotkvAnchorsMissing
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "60 shards have no anchor, and would be lost with the spot machines"}
  - name: backups that fail, or that nothing takes
    interval: 1m
    input_series:
      - {series: 'spotkv_backup_covered_timestamp_seconds{cluster="a", instance="1"}', values: 0x70}
      - {series: 'spotkv_backup_interval_seconds{cluster="a", instance="1"}', values: 600x70}
      - {series: 'spotkv_cluster_up{cluster="a", instance="2"}', values: 1x70}
      - {series: 'spotkv_backup_covered_timestamp_seconds{cluster="b", instance="1"}', values: -900+60x70}
      - {series: 'spotkv_backup_interval_seconds{cluster="b", instance="1"}', values: 600x70}
      - {series: 'spotkv_cluster_up{cluster="b", instance="2"}', values: 1x70}
      - {series: 'spotkv_cluster_up{cluster="none", instance="2"}', values: 1x70}
    alert_rule_test:
      - {eval_time: 49m, alertname: SpotkvBackupOld}
      - eval_time: 55m
        alertname: SpotkvBackupOld
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "No whole backup is younger than twice the interval"}
      - {eval_time: 59m, alertname: SpotkvBackupsNotRunning}
      - eval_time: 65m
        alertname: SpotkvBackupsNotRunning
        exp_alerts:
          - exp_labels: {cluster: none, severity: ticket}
            exp_annotations: {summary: "No process takes backups of the cluster"}
  - name: a shipper that dies, and one that finds a gap
    interval: 1m
    input_series:
      - {series: 'spotkv_feed_through_timestamp_seconds{cluster="dead", instance="1"}', values: 0+60x10}
      - {series: 'spotkv_feed_through_timestamp_seconds{cluster="gap", instance="1"}', values: 0+60x150}
      - {series: 'spotkv_feed_gaps_total{cluster="gap", instance="1"}', values: 0x10 1x140}
      - {series: 'spotkv_feed_needs_base{cluster="gap", instance="1"}', values: 0x10 1x140}
    alert_rule_test:
      - {eval_time: 15m, alertname: SpotkvFeedLate}
      - eval_time: 30m
        alertname: SpotkvFeedLate
        exp_alerts:
          - exp_labels: {cluster: dead, severity: page}
            exp_annotations: {summary: "The feed of changes is over a minute behind"}
      - {eval_time: 9m, alertname: SpotkvFeedGap}
      - eval_time: 12m
        alertname: SpotkvFeedGap
        exp_alerts:
          - exp_labels: {cluster: gap, severity: ticket}
            exp_annotations: {summary: "Changes are missing from the feed"}
      - {eval_time: 2h, alertname: SpotkvFeedNeedsBase}
      - eval_time: 140m
        alertname: SpotkvFeedNeedsBase
        exp_alerts:
          - exp_labels: {cluster: gap, severity: ticket}
            exp_annotations: {summary: "The feed of changes has had no whole base since it began, or since its last gap"}
  - name: a certificate that one process has not renewed
    interval: 1m
    input_series:
      - {series: 'spotkv_certificate_expiry_timestamp_seconds{cluster="a", instance="1", port="clients"}', values: 500000x20}
      - {series: 'spotkv_certificate_expiry_timestamp_seconds{cluster="a", instance="2", port="clients"}', values: 9000000x20}
      - {series: 'spotkv_certificate_expiry_timestamp_seconds{cluster="b", instance="1", port="clients"}', values: 500000x5 9000000x15}
    alert_rule_test:
      - {eval_time: 14m, alertname: SpotkvCertificateExpiring}
      - eval_time: 16m
        alertname: SpotkvCertificateExpiring
        exp_alerts:
          - exp_labels: {cluster: a, port: clients, severity: ticket}
            exp_annotations: {summary: "A certificate of the clients port has under a week left"}
  - name: followers that keep up, die, stall, hand over to a spare, and never load a base
    interval: 1m
    input_series:
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="well", instance="1"}', values: 0x29 1798+60x120}
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="dead", instance="1"}', values: 0+60x10}
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="stalled", instance="1"}', values: 0+60x10 600x140}
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="spared", instance="1"}', values: 0+60x10}
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="spared", instance="2"}', values: 0+60x150}
      - {series: 'spotkv_follow_through_timestamp_seconds{cluster="baseless", instance="1"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: SpotkvFollowerLate}
      - eval_time: 140m
        alertname: SpotkvFollowerLate
        exp_alerts:
          - exp_labels: {cluster: dead, severity: page}
            exp_annotations: {summary: "The second region is over a minute behind, or its follower is dead"}
          - exp_labels: {cluster: stalled, severity: page}
            exp_annotations: {summary: "The second region is over a minute behind, or its follower is dead"}
      - {eval_time: 110m, alertname: SpotkvFollowerNeedsBase}
      - eval_time: 140m
        alertname: SpotkvFollowerNeedsBase
        exp_alerts:
          - exp_labels: {cluster: baseless, severity: ticket}
            exp_annotations: {summary: "The second region has no whole base, so it cannot take over"}
  - name: a seed that restarts, and one that stays dead
    interval: 1m
    input_series:
      - {series: 'spotkv_autoscaler_lost_seeds{cluster="a", instance="1"}', values: 0x4 1x9 0x4 1x30}
    alert_rule_test:
      - {eval_time: 30m, alertname: SpotkvSeedLost}
      - eval_time: 40m
        alertname: SpotkvSeedLost
        exp_alerts:
          - exp_labels: {cluster: a, severity: ticket}
            exp_annotations: {summary: "1 seeds are lost, and new machines can join only through the others"}
