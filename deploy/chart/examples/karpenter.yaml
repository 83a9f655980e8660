# Six spot pools and one on-demand pool for Karpenter on AWS. Replace my-cluster, the role, the release and the zones.
#
# Each spot pool is one type in one zone. Its limit is a fifth of the fleet, rounded up: three machines
# for the chart's twelve nodes. So no pool can take over the fleet, and five can stand in for six.
apiVersion: karpenter.k8s.aws/v1
kind: EC2NodeClass
metadata: {name: spotkv}
spec:
  role: KarpenterNodeRole-my-cluster
  # Name a release, as in al2023@v20260101. With latest, each new one would replace the whole fleet.
  amiSelectorTerms: [{alias: al2023@RELEASE}]
  subnetSelectorTerms: [{tags: {karpenter.sh/discovery: my-cluster}}]
  securityGroupSelectorTerms: [{tags: {karpenter.sh/discovery: my-cluster}}]
  # Pods' data goes on the local NVMe.
  instanceStorePolicy: RAID0
  # Pods must read their own notices, since the disruption budget delays all evictions of a wave but one.
  metadataOptions: {httpEndpoint: enabled, httpTokens: required, httpPutResponseHopLimit: 2}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-m6gd-a}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: m6gd-a}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [m6gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1a]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-m6gd-b}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: m6gd-b}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [m6gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1b]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-m6gd-c}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: m6gd-c}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [m6gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1c]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-r7gd-a}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: r7gd-a}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [r7gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1a]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-r7gd-b}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: r7gd-b}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [r7gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1b]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-r7gd-c}
spec:
  limits: {cpu: 6}
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    metadata: {labels: {spotkv-pool: r7gd-c}}
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [spot]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [r7gd.large]}
        - {key: topology.kubernetes.io/zone, operator: In, values: [us-east-1c]}
---
apiVersion: karpenter.sh/v1
kind: NodePool
metadata: {name: spotkv-on-demand}
spec:
  disruption: {consolidationPolicy: WhenEmpty, consolidateAfter: 5m}
  template:
    spec:
      nodeClassRef: {group: karpenter.k8s.aws, kind: EC2NodeClass, name: spotkv}
      taints: [{key: spotkv, effect: NoSchedule}]
      expireAfter: Never
      requirements:
        - {key: karpenter.sh/capacity-type, operator: In, values: [on-demand]}
        - {key: node.kubernetes.io/instance-type, operator: In, values: [m7g.xlarge]}
