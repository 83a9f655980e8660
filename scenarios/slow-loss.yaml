description: One machine loses 5% of the packets that it sends.
extends: [slow-packets.yaml]
events:
  - {at: 1s, do: slow, count: 1, loss: 0.05}
