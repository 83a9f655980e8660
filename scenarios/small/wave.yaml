extends: [../wave.yaml, _small.yaml]
