description: Beyond the promise. A zone drops off the network and one more machine crashes; nothing stale may be served, and service must return with them.
extends: [wave-pipelined.yaml]
events:
  - {at: 20s, do: cut, zone: zone-b, for: 20s}
  - {at: 20s, do: crash, zone: zone-c, count: 1, for: 20s}
  - {at: 20s, do: cut, zone: zone-b, role: on-demand, for: 20s}
heal_within: 90s
limits: {healthy_at_end: true, majority_kept: true}
