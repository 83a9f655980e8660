extends: [../late-replacements.yaml, _small.yaml]
