{{- $it := dict "root" . "role" "spot" "own" .Values.spot -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-spot
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
  annotations: {spotkv/node-pods: {{ include "spotkv.nodePodsHash" . | quote }}}
spec:
  replicas: {{ int .Values.spot.replicas }}
  # One goes at a time, and its successor is ready once the cluster can spare the next.
  strategy: {rollingUpdate: {maxUnavailable: 1, maxSurge: 0}}
  progressDeadlineSeconds: 3600
  selector:
    matchLabels: {{- include "spotkv.labels" $it | nindent 6 }}
  template: {{- include "spotkv.node" $it | nindent 4 }}
