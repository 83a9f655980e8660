{{- $it := dict "root" . "role" "on-demand" "own" .Values.onDemand -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-on-demand
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  replicas: {{ int .Values.onDemand.replicas }}
  serviceName: {{ .Release.Name }}-seeds
  # None is ready before the cluster is founded. Updates still go one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "spotkv.labels" $it | nindent 6 }}
  template: {{- include "spotkv.node" $it | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ int .Values.onDemand.diskGB }}Gi}}
        {{- with .Values.onDemand.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-seeds
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "spotkv.labels" $it | nindent 4 }}
  ports: [{name: cluster, port: 7000}]
