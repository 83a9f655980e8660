description: The links between zones are too thin for the wave.
extends: [wave.yaml]
# At full rate the nodes could receive 1,500 Mbit/s; the six directions between zones carry 360 in all.
links: {zone_mbit: 60}
heal_within: 120s
limits: {p99: 50ms, client_errors: 0, healthy_at_end: true, majority_kept: true}
