extends: [../azure.yaml, _small.yaml]
