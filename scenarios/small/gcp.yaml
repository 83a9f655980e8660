extends: [../gcp.yaml, _small.yaml]
