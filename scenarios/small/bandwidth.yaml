extends: [../bandwidth.yaml, _small.yaml]
