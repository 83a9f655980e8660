description: The main job on uneven hosts, while a quarter of the nodes go with 30 s of notice.
extends: [uneven-calm.yaml]
duration: 55s
events:
  - {at: 15s, do: reclaim, pool: m6gd.a, notice: 30s}
