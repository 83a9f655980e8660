apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  maxUnavailable: 1
  selector: {{- include "spotkv.allNodes" (dict "root" .) | nindent 4 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateways
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "spotkv.labels" (dict "root" . "role" "gateway") | nindent 6 }}
