# docs/kubernetes.md has the steps. The first two values have no default.

# Where you pushed the image that deploy/package built.
image: ""
# Whose metadata service gives the notices: aws, gcp or azure. With none, only SIGTERM does.
cloud: ""

imagePullSecrets: []
# The Secret with cluster.secret, gateway.secret, http.password and users.acl.
secret: spotkv
# A Secret with tls.crt, tls.key and ca.crt, for the name RELEASE.NAMESPACE.svc. It is for the HTTP port.
httpTLSSecret: ""
# Lets passwords and data cross the network in the clear. Without this, httpTLSSecret and gateway.tlsSecret are needed.
allowPlaintext: false
# Whether `helm install` founds the cluster. `helm template` and Argo CD never do.
found: true

# Nodes on spot machines, one on each. Their data lasts as long as their pods.
spot:
  # A cut by more than one is refused, since Kubernetes stops all the surplus at once.
  replicas: 12
  # They run only on machines with the label spotkv-pool, and spread evenly over its values.
  nodeSelector: {}
  tolerations: [{key: spotkv, operator: Exists}, {key: kubernetes.azure.com/scalesetpriority, operator: Exists}]
  cpu: 1
  memoryMB: 3072
  diskGB: 72
  args: []

# Nodes on on-demand machines. They are the seeds, and hold the anchors on volumes.
onDemand:
  # Lower it by one at a time, after `spotkv drain` of the last pod.
  replicas: 5
  # Without Karpenter, set this key to null, and give another that rules out spot machines.
  nodeSelector: {karpenter.sh/capacity-type: on-demand}
  tolerations: [{key: spotkv, operator: Exists}]
  cpu: 1
  memoryMB: 3072
  # These two are fixed at the installation.
  diskGB: 100
  storageClass: ""
  args: []

gateway:
  replicas: 3
  nodeSelector: {karpenter.sh/capacity-type: on-demand}
  tolerations: [{key: spotkv, operator: Exists}]
  cpu: 1
  memoryMB: 1024
  # A Secret of the type kubernetes.io/tls, to serve clients over TLS.
  tlsSecret: ""
  args: []

# One pod adds a backup to a series at intervals, and prunes the old ones.
backup:
  # s3://BUCKET/PREFIX. Without it there are no backups.
  to: ""
  every: 6h
  keep: 28
  # For a pod's role, as in {eks.amazonaws.com/role-arn: ARN}.
  serviceAccountAnnotations: {}
  # Or a Secret with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  credentialsSecret: ""
  nodeSelector: {karpenter.sh/capacity-type: on-demand}
  tolerations: [{key: spotkv, operator: Exists}]
  # Further flags of `spotkv backup`, such as --s3-region, --s3-endpoint and --s3-encryption.
  args: []

monitoring:
  # Adds scraping and alerts for the Prometheus operator, and a dashboard for Grafana's sidecar.
  enabled: false
  # The labels by which your Prometheus selects them.
  labels: {}
