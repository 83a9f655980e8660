description: The links between zones are too thin for the wave, and shards that lose a second copy must not wait behind the rest.
extends: [wave-pipelined.yaml]
# With standbys nothing but those second copies would have to move.
fleet: {no_standbys: true}
# At full rate the nodes could receive 1,500 Mbit/s; the six directions between zones carry 360 in all.
links: {zone_mbit: 60}
heal_within: 120s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 25s, do: reclaim, pool: m5d.b, count: 1, notice: 30s}
# About a seventh of the copies left are urgent. In order of arrival they would end last, at 1.
limits: {urgent_first: 0.5, p99: 50ms, client_errors: 0, healthy_at_end: true, majority_kept: true}
