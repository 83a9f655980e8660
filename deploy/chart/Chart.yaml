apiVersion: v2
name: spotkv
description: A replicated key-value store for machines that a cloud can take back
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.30.0-0"
