description: The main job on 24 quiet nodes, a quarter of which vanish without notice.
extends: [uneven-calm.yaml]
fleet: {gateways: 3}
traffic: {rate: 5000}
weather: {stolen: 0, in_pauses: 0, late_senders: false}
duration: 25s
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 0s}
