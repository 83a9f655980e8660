description: A sixth of the nodes and gateways stop together and send late, as on one starved host.
extends: [starved-pools.yaml]
fleet: {gateways: 12}
events:
  - {at: 13s, do: slow, count: 4, stall: 100ms, cpu: 0.42, delay: 10ms}
  - {at: 13s, do: slow, role: gateway, count: 2, stall: 100ms, cpu: 0.42, delay: 10ms}
# The starved gateways' own clients must wait, so latency is not judged.
limits: {client_errors: 0, refused_share: 0, false_verdicts: 200, majority_kept: true}
