description: A zone drops off the network for 20 s. Once its leaders are replaced, neither that nor its return may be noticed.
extends: [wave-pipelined.yaml]
aftermath: 1m
events:
  - {at: 20s, do: cut, zone: zone-b, role: all, for: 20s}
limits: {client_errors: 0, calm_p99: 10ms, p99_over_calm: 1.3, grace: 1s, healthy_at_end: true, majority_kept: true}
