description: One machine runs for 1 ms in every 20.
extends: [slow-packets.yaml]
events:
  - {at: 1s, do: slow, count: 1, cpu: 0.05}
