extends: [../false-alarms.yaml, _small.yaml]
