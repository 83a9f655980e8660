description: Two thirds of the largest pool go in 100 s and all of it in three minutes (scaled to 25 s and 45 s).
extends: [wave-pipelined.yaml]
duration: 100s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, share: 0.66, notice: 30s, over: 25s}
  - {at: 52s, do: reclaim, pool: m6gd.a, notice: 30s, over: 13s}
