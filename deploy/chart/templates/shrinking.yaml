{{- $name := printf "%s-%s-shrinking" .Release.Namespace .Release.Name -}}
# No disruption budget holds back a cut of replicas. The API server applies this to Helm, Argo CD and `kubectl scale` alike.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
spec:
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [deployments, deployments/scale], resourceNames: [{{ .Release.Name }}-spot]}
  validations:
    - expression: object.?spec.?replicas.orValue(0) >= oldObject.?spec.?replicas.orValue(0) - 1
      message: Lower spot.replicas by one, and run `spotkv wait` each time. Kubernetes stops all surplus pods at once, and their data goes with them.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
spec: {policyName: {{ $name }}, validationActions: [Deny]}
