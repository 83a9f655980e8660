description: Up to two boxes of a full cell are starved, with their gateways, and then a pool goes with no notice.
extends: [cell-90k.yaml]
traffic: {rate: 37500}
events:
  - {at: 15s, do: slow, count: 2, whole_box: true, stall: 100ms, cpu: 0.42}
  - {at: 25s, do: reclaim, pool: m6gd.a, notice: 0s}
