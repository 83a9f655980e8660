extends: [../notice-lengths.yaml, _small.yaml]
