{{- if .Values.monitoring.enabled }}
{{- range $name, $scrape := dict "processes" (dict "job" "spotkv" "path" "/metrics") "cluster" (dict "job" "spotkv-cluster" "path" "/metrics/cluster" "role" "on-demand") }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ toJson $.Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {{- include "spotkv.labels" (dict "root" $ "role" $scrape.role) | nindent 6 }}
  podMetricsEndpoints:
    - port: http
      path: {{ $scrape.path }}
      {{- with $.Values.httpTLSSecret }}
      scheme: https
      tlsConfig: {ca: {secret: {name: {{ quote . }}, key: ca.crt}}, serverName: {{ $.Release.Name }}.{{ $.Release.Namespace }}.svc}
      {{- end }}
      interval: 15s
      relabelings: [{targetLabel: job, replacement: {{ $scrape.job }}}, {targetLabel: cluster, replacement: "{{ $.Release.Namespace }}/{{ $.Release.Name }}"}]
      authorization: {credentials: {name: {{ $.Values.secret | quote }}, key: http.password}}
---
{{- end }}
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec: {{- .Files.Get "files/alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  spotkv.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
