extends: [../three-pools-outage.yaml, _small.yaml]
