extends: [../replay.yaml, _small.yaml]
duration: 100s
events:
  - {at: 10s, do: replay, pools: [m6gd.a, m5d.b, m6id.c], notice: 30s, speed: 10, trace: made-up-trace.csv}
