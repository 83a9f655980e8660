extends: [../one-machine.yaml, _small.yaml]
