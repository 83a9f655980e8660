description: The main job on 32 quiet nodes, while a quarter of them go with 30 s of notice.
extends: [quiet-calm.yaml]
duration: 45s
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 30s}
