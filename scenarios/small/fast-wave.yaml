extends: [../fast-wave.yaml, _small.yaml]
