extends: [../zone-outage.yaml, _small.yaml]
