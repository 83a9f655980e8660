{{- /* This makes nothing. It refuses an upgrade that would lose data, or that the API server would refuse halfway, before Helm
has changed anything. It goes by what is installed, which `helm template` and Argo CD cannot look up. */ -}}
{{- $spot := lookup "apps/v1" "Deployment" .Release.Namespace (print .Release.Name "-spot") }}
{{- $seeds := lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-on-demand") }}
{{- if and .Release.IsUpgrade $spot $seeds }}

{{- $claim := (first $seeds.spec.volumeClaimTemplates).spec }}
{{- $sameSize := eq $claim.resources.requests.storage (include "spotkv.gibibytes" .Values.onDemand.diskGB) }}
{{- if not (and $sameSize (eq (default "" $claim.storageClassName) .Values.onDemand.storageClass)) }}
{{- fail "Kubernetes cannot change onDemand.diskGB or onDemand.storageClass in place: see \"Change it\" in docs/kubernetes.md" }}
{{- end }}

{{- $cut := add (max 0 (sub $spot.spec.replicas .Values.spot.replicas)) (max 0 (sub $seeds.spec.replicas .Values.onDemand.replicas)) }}
{{- if gt $cut 1 }}
{{- fail "remove one node at a time, and run `spotkv wait` each time: Kubernetes stops all surplus pods at once" }}
{{- end }}
{{- if $cut }}
{{- if ne (dig "annotations" "spotkv/node-pods" "" $spot.metadata) (include "spotkv.nodePodsHash" .) }}
{{- fail "remove a node in an upgrade of its own: this one also replaces the nodes' pods, so more would be away at once" }}
{{- end }}
{{- range (lookup "v1" "Pod" .Release.Namespace "").items }}
{{- $isOurs := eq (dig "labels" "app.kubernetes.io/instance" "" .metadata) $.Release.Name }}
{{- $isNode := has (dig "labels" "app.kubernetes.io/component" "" .metadata) (list "spot" "on-demand") }}
{{- if and $isOurs $isNode .metadata.deletionTimestamp }}
{{- fail (print .metadata.name " is still leaving: remove another node once it has gone, and `spotkv wait` has passed") }}
{{- end }}
{{- end }}
{{- end }}

{{- range compact (list .Values.secret .Values.httpTLSSecret .Values.gateway.tlsSecret .Values.backup.credentialsSecret) }}
{{- if not (lookup "v1" "Secret" $.Release.Namespace .) }}
{{- fail (print "there is no Secret " . ", so the new pods could not start") }}
{{- end }}
{{- end }}
{{- $next := lookup "v1" "Secret" .Release.Namespace .Values.secret }}
{{- range $spot.spec.template.spec.volumes }}
{{- if eq .name "secrets" }}
{{- $present := lookup "v1" "Secret" $.Release.Namespace .secret.secretName }}
{{- if and $present (ne (dig "data" "cluster.secret" "" $present) (dig "data" "cluster.secret" "" $next)) }}
{{- fail "the new Secret has another cluster.secret, so new pods could not join: rotate it within one Secret, as docs/security.md says" }}
{{- end }}
{{- end }}
{{- end }}

{{- end }}
