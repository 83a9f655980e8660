description: Machines come and go one at a time, as in eight hours at 3% an hour.
extends: [wave-pipelined.yaml]
replacements: {after: 45s, up_to: 60s}
duration: 150s
events:
  - {at: 15s, do: reclaim, share: 0.24, notice: 30s, over: 100s}
