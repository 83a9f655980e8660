extends: [../destination-reclaimed.yaml, _small.yaml]
