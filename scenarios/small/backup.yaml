description: A backup runs while new machines arrive.
extends: [../backup.yaml, _small.yaml]
aftermath: 20s
events:
  - {at: 20s, do: arrive, count: 2, pools: [c5d.b, c6id.c]}
  - {at: 20s, do: backup}
