extends: [../three-pools.yaml, _small.yaml]
