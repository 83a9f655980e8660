{{- /* Only a first installation founds, or an empty cluster could take the place of one that is down.
To `helm template` and Argo CD every run is an installation. They can look nothing up, which tells them apart. */ -}}
{{- if and .Values.found .Release.IsInstall (lookup "v1" "ServiceAccount" .Release.Namespace "") }}
{{- $it := dict "root" . "role" "founding" "own" .Values.gateway }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-founding
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  template:
    metadata:
      labels: {{- include "spotkv.labels" $it | nindent 8 }}
    spec:
      {{- include "spotkv.pod" $it | nindent 6 }}
      automountServiceAccountToken: false
      restartPolicy: OnFailure
      containers:
        - {{ include "spotkv.container" $it | indent 10 | trim }}
          args: [init, --machines={{ add .Values.spot.replicas .Values.onDemand.replicas }}, --timeout=1h]
          volumeMounts: [{name: secrets, mountPath: /etc/spotkv}]
      volumes:
        - {name: secrets, secret: {secretName: {{ .Values.secret | quote }}, items: [{key: cluster.secret, path: cluster.secret}]}}
{{- end }}
