extends: [../calm.yaml, _small.yaml]
