{{- $it := dict "root" . "role" "gateway" "own" .Values.gateway -}}
{{- $tls := .Values.gateway.tlsSecret -}}
{{- if not (or .Values.allowPlaintext (and .Values.httpTLSSecret $tls)) -}}
{{- fail "set gateway.tlsSecret and httpTLSSecret, or allowPlaintext=true to send passwords in the clear" -}}
{{- end -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  replicas: {{ int .Values.gateway.replicas }}
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector:
    matchLabels: {{- include "spotkv.labels" $it | nindent 6 }}
  template:
    metadata:
      labels: {{- include "spotkv.labels" $it | nindent 8 }}
    spec:
      {{- include "spotkv.pod" $it | nindent 6 }}
      {{- include "spotkv.spread" $it | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 40
      containers:
        - {{ include "spotkv.container" $it | indent 10 | trim }}
          {{- include "spotkv.probes" $it | nindent 10 }}
          # The service needs a moment to stop sending new connections.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          args:
            - gateway
            - --listen=0.0.0.0:6379
            - --cluster-listen=0.0.0.0:6380
            - --cluster-advertise={{ .Release.Name }}.{{ .Release.Namespace }}.svc:6380
            - --users-file=/etc/spotkv/users.acl
            {{- if $tls }}
            - --tls-cert=/etc/tls/tls.crt
            - --tls-key=/etc/tls/tls.key
            {{- else if .Values.httpTLSSecret }}
            - --allow-plaintext
            {{- end }}
            {{- include "spotkv.serviceArgs" $it | nindent 12 }}
          ports:
            - {name: redis, containerPort: 6379}
            - {name: redis-cluster, containerPort: 6380}
            - {name: http, containerPort: 7001}
          resources:
            limits: {memory: {{ include "spotkv.memory" $it }}}
            requests: {cpu: {{ .Values.gateway.cpu | quote }}}
          volumeMounts:
            - {name: secrets, mountPath: /etc/spotkv}
            {{- if $tls }}
            - {name: tls, mountPath: /etc/tls}
            {{- end }}
            {{- with .Values.httpTLSSecret }}
            - {name: http-tls, mountPath: /etc/http-tls}
            {{- end }}
      volumes:
        {{- with .Values.httpTLSSecret }}
        - {name: http-tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
        - name: secrets
          secret:
            secretName: {{ .Values.secret | quote }}
            items: [{key: gateway.secret, path: gateway.secret}, {key: http.password, path: http.password}, {key: users.acl, path: users.acl}]
        {{- if $tls }}
        - {name: tls, secret: {secretName: {{ quote $tls }}}}
        {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "spotkv.labels" $it | nindent 4 }}
spec:
  selector: {{- include "spotkv.labels" $it | nindent 4 }}
  ports: [{name: redis, port: 6379}, {name: redis-cluster, port: 6380}, {name: http, port: 7001}]
