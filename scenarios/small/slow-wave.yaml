extends: [../slow-wave.yaml, _small.yaml]
