extends: [../metadata-faults.yaml, _small.yaml]
