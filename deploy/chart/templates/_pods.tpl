{{/* Each of these takes a dict of the chart's context as root, a role's name, and that role's values as own. */}}

{{- define "spotkv.labels" -}}
app.kubernetes.io/name: spotkv
app.kubernetes.io/instance: {{ .root.Release.Name }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{- define "spotkv.pod" -}}
# Links would set variables such as SPOTKV_PORT, which are no settings.
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
nodeSelector: {{ toJson .own.nodeSelector }}
tolerations: {{ toJson .own.tolerations }}
securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: {type: RuntimeDefault}}
{{- end }}

{{- define "spotkv.container" -}}
name: spotkv
image: {{ required "set image to where you pushed spotkv's image" .root.Values.image | quote }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  - {name: SPOTKV_SEED, value: "{{ .root.Release.Name }}-seeds.{{ .root.Release.Namespace }}.svc:7000"}
  - {name: SPOTKV_SECRET_FILE, value: /etc/spotkv/{{ eq .role "gateway" | ternary "gateway" "cluster" }}.secret}
{{- end }}

{{- define "spotkv.serviceArgs" -}}
- --http=0.0.0.0:7001
- --http-password-file=/etc/spotkv/http.password
{{- if .root.Values.httpTLSSecret }}
- --http-tls-cert=/etc/http-tls/tls.crt
- --http-tls-key=/etc/http-tls/tls.key
{{- else }}
- --allow-plaintext
{{- end }}
- --log-format=json
{{- with .own.memoryMB }}
- --memory-mb={{ int . }}
{{- end }}
{{- range .own.args }}
- {{ quote . }}
{{- end }}
{{- end }}

{{- define "spotkv.probes" -}}
{{- $scheme := empty .root.Values.httpTLSSecret | ternary "HTTP" "HTTPS" -}}
readinessProbe: {httpGet: {path: /readyz, scheme: {{ $scheme }}, port: http}, periodSeconds: 2, timeoutSeconds: 2}
livenessProbe: {httpGet: {path: /healthz, scheme: {{ $scheme }}, port: http}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
{{- end }}

{{/* Under overload a process can take a quarter more than its --memory-mb. */}}
{{- define "spotkv.memory" }}{{ div (mul .own.memoryMB 3) 2 }}Mi{{ end }}

{{- define "spotkv.spread" -}}
topologySpreadConstraints:
  - topologyKey: {{ eq .role "spot" | ternary "spotkv-pool" "topology.kubernetes.io/zone" }}
    maxSkew: 1
    # A pool or zone that has no machines must not hold up the others.
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "spotkv.labels" . | nindent 8 }}
{{- end }}

{{- define "spotkv.allNodes" -}}
matchLabels: {{- include "spotkv.labels" (dict "root" .root) | nindent 2 }}
matchExpressions: [{key: app.kubernetes.io/component, operator: In, values: [spot, on-demand]}]
{{- end }}

{{- define "spotkv.node" -}}
{{- $spot := eq .role "spot" -}}
{{- $longNotice := and $spot (eq .root.Values.cloud "aws") -}}
metadata:
  labels: {{- include "spotkv.labels" . | nindent 4 }}
spec:
  {{- include "spotkv.pod" . | nindent 2 }}
  {{- include "spotkv.spread" . | nindent 2 }}
  serviceAccountName: {{ .root.Release.Name }}-node
  terminationGracePeriodSeconds: {{ $longNotice | ternary 130 40 }}
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector: {{- include "spotkv.allNodes" . | nindent 12 }}
    nodeAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        nodeSelectorTerms:
          - matchExpressions: [{key: spotkv-pool, operator: {{ $spot | ternary "Exists" "DoesNotExist" }}}]
  containers:
    - {{ include "spotkv.container" . | indent 6 | trim }}
      {{- include "spotkv.probes" . | nindent 6 }}
      args:
        - node
        - --name=$(POD_NAME)
        - --kubernetes-node=$(NODE_NAME)
        - --listen=$(POD_IP):7000
        - --dir=/data/node
        {{- if ne (required "set cloud to aws, gcp, azure or none" .root.Values.cloud) "none" }}
        - --cloud={{ .root.Values.cloud }}
        {{- end }}
        {{- if and $spot (eq .root.Values.cloud "gcp") }}
        # At a preemption GKE kills an ordinary pod after 15 s, whatever its grace period.
        - --gcp-notice=15s
        - --term-notice=15s
        {{- end }}
        {{- if $longNotice }}
        # Karpenter may evict a pod as its two minutes begin, which must not cut them short.
        - --term-notice=120s
        {{- end }}
        {{- if $spot }}
        # The disk is the machine's. Compaction needs a share of what is requested.
        - --capacity-mb={{ mul .own.diskGB 768 }}
        {{- else }}
        - --on-demand
        - --on-term=stop
        {{- end }}
        {{- include "spotkv.serviceArgs" . | nindent 8 }}
      ports:
        - {name: cluster, containerPort: 7000}
        - {name: http, containerPort: 7001}
      resources:
        limits: {memory: {{ include "spotkv.memory" . }}}
        requests:
          cpu: {{ .own.cpu | quote }}
          {{- if $spot }}
          ephemeral-storage: {{ int .own.diskGB }}Gi
          {{- end }}
      volumeMounts:
        - {name: data, mountPath: /data}
        - {name: tmp, mountPath: /tmp}
        - {name: secrets, mountPath: /etc/spotkv}
        {{- with .root.Values.httpTLSSecret }}
        - {name: http-tls, mountPath: /etc/http-tls}
        {{- end }}
  volumes:
    {{- if $spot }}
    - {name: data, emptyDir: {}}
    {{- end }}
    {{- include "spotkv.nodeVolumes" . | nindent 4 }}
{{- end }}

{{/* Backups have the same as nodes. */}}
{{- define "spotkv.nodeVolumes" -}}
- {name: tmp, emptyDir: {}}
{{- with .root.Values.httpTLSSecret }}
- {name: http-tls, secret: {secretName: {{ quote . }}}}
{{- end }}
- name: secrets
  secret:
    secretName: {{ .root.Values.secret | quote }}
    items: [{key: cluster.secret, path: cluster.secret}, {key: http.password, path: http.password}]
{{- end }}

{{/* This takes the chart's context. It changes whenever an upgrade replaces any node's pod. */}}
{{- define "spotkv.nodePodsHash" -}}
{{- $spot := include "spotkv.node" (dict "root" . "role" "spot" "own" .Values.spot) }}
{{- $onDemand := include "spotkv.node" (dict "root" . "role" "on-demand" "own" .Values.onDemand) }}
{{- print $spot $onDemand | sha256sum }}
{{- end }}

{{/* This takes a number of GiB, and spells it as the API server stores it. */}}
{{- define "spotkv.gibibytes" -}}
{{ if mod . 1024 }}{{ int . }}Gi{{ else }}{{ div . 1024 }}Ti{{ end }}
{{- end }}
