extends: [../churn.yaml, _small.yaml]
