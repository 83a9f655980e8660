description: The main job on uneven hosts, and a quarter of the nodes vanish without notice.
extends: [uneven-calm.yaml]
duration: 40s
events:
  - {at: 25s, do: reclaim, pool: m6gd.a, notice: 0s}
