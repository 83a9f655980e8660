apiVersion: v2
name: spotkv
description: A replicated key-value store for machines that a cloud can take back
# These follow the newest heading of CHANGELOG.md, which deploy_test.go checks.
version: 0.11.0-dev
appVersion: 0.11.0-dev
kubeVersion: ">=1.30.0-0"
