extends: [../drought.yaml, _small.yaml]
