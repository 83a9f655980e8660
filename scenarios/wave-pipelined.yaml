description: The same wave as in wave.yaml, under pipelines and transactions across tags.
extends: [wave.yaml]
traffic: {pipeline: 4, transactions: 0.05}
