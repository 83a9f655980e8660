description: Most hints lead nowhere, some notices have no hint, and notices are withdrawn and repeated.
extends: [wave-pipelined.yaml]
duration: 100s
events:
  - {at: 15s, do: hint, count: 10, over: 10s}
  - {at: 30s, do: reclaim, same: true, count: 3, notice: 30s, over: 20s}
  - {at: 35s, do: reclaim, count: 2, notice: 30s, over: 20s}
  - {at: 60s, do: notice, count: 1, notice: 30s, for: 5s}
  - {at: 70s, do: notice, same: true, notice: 30s}
  - {at: 72s, do: notice, same: true, notice: 20s, for: 10s}
