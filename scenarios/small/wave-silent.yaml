extends: [../wave-silent.yaml, _small.yaml]
