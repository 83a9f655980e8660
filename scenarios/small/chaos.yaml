extends: [../chaos.yaml]
data: {replicas_per_node: 20, mb_per_node: 1}
# One request a round trip and no transactions, as when these limits were set. See journal/what-users-send.md.
traffic: {rate: 200, keys: 1000, pipeline: 1, transactions: 0}
duration: 45s
