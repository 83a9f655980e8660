extends: [../return-and-pause.yaml, _small.yaml]
