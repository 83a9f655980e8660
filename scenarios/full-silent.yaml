description: The full fleet, with less data, loses a pool of 500 nodes with no notice.
extends: [full-short.yaml]
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 0s}
