{{- if .Values.backup.to }}
{{- $it := dict "root" . "role" "backup" "own" .Values.backup }}
# Only this pod may use the bucket. It signs the nodes' requests for them.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}-backup
  annotations: {{ toJson .Values.backup.serviceAccountAnnotations }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-backup
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{- include "spotkv.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "spotkv.labels" $it | nindent 8 }}
    spec:
      {{- include "spotkv.pod" $it | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-backup
      automountServiceAccountToken: false
      containers:
        - {{ include "spotkv.container" $it | indent 10 | trim }}
          {{- include "spotkv.probes" $it | nindent 10 }}
          {{- with .Values.backup.credentialsSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          args:
            - backup
            - {{ printf "--to=%s" .Values.backup.to | quote }}
            - --every={{ .Values.backup.every }}
            - --keep={{ int .Values.backup.keep }}
            {{- include "spotkv.serviceArgs" $it | nindent 12 }}
          ports: [{name: http, containerPort: 7001}]
          resources:
            requests: {cpu: 100m, memory: 512Mi}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: secrets, mountPath: /etc/spotkv}
            {{- with .Values.httpTLSSecret }}
            - {name: http-tls, mountPath: /etc/http-tls}
            {{- end }}
      volumes:
        {{- include "spotkv.nodeVolumes" $it | nindent 8 }}
{{- end }}
