{{- $name := printf "%s-%s-shrinking" .Release.Namespace .Release.Name -}}
# No disruption budget holds back a cut of replicas. The API server applies this to Helm, Argo CD and `kubectl scale` alike.
# It does so once for each pod of a node.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: {{ $name }}
spec:
  paramKind: {apiVersion: v1, kind: Pod}
  matchConstraints:
    namespaceSelector:
      matchLabels: {kubernetes.io/metadata.name: {{ quote .Release.Namespace }}}
    resourceRules:
      - {apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [deployments, deployments/scale], resourceNames: [{{ .Release.Name }}-spot]}
      - {apiGroups: [apps], apiVersions: [v1], operations: [UPDATE], resources: [statefulsets, statefulsets/scale], resourceNames: [{{ .Release.Name }}-on-demand]}
  matchConditions:
    - name: a-cut
      expression: object.?spec.?replicas.orValue(0) < oldObject.?spec.?replicas.orValue(0)
  validations:
    - expression: object.?spec.?replicas.orValue(0) == oldObject.spec.replicas - 1
      message: Lower the replicas by one, and run `spotkv wait` each time. Kubernetes stops all surplus pods at once, and their data goes with them.
    - expression: oldObject.?status.?replicas.orValue(0) <= oldObject.spec.replicas && !has(params.metadata.deletionTimestamp)
      message: A node's pod is still leaving. Lower the replicas once it has gone, and `spotkv wait` has passed.
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: {{ $name }}
spec:
  policyName: {{ $name }}
  validationActions: [Deny]
  paramRef:
    namespace: {{ quote .Release.Namespace }}
    parameterNotFoundAction: Allow
    selector: {{- include "spotkv.allNodes" (dict "root" .) | nindent 6 }}
