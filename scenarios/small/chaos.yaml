extends: [../chaos.yaml]
data: {replicas_per_node: 20, mb_per_node: 1}
traffic: {rate: 200, keys: 1000}
duration: 45s
