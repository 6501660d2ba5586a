# docs/kubernetes.md describes every value.
image:
  # Required: where you have pushed the image of packaging/Dockerfile.
  repository: ""
  # By default the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

# Required: a Secret with the files of `termflow credentials create`.
credentialsSecret: ""

clusterDomain: cluster.local

# With false, pods of one role may share a machine, whose loss can then lose data.
requireSeparateMachines: true

service:
  type: ClusterIP
  annotations: {}

coordinator:
  # 1, 3 or 5. It cannot change after the installation.
  replicas: 3
  memoryMiB: 1024
  cpu: "1"
  storage: 10Gi
  storageClass: ""
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

log:
  # 1, 3, 5, or a multiple of 3. It cannot change after the installation.
  replicas: 3
  memoryMiB: 4096
  cpu: "2"
  storage: 100Gi
  storageClass: ""
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

worker:
  # Checkpoints have 3 copies only with at least 3 workers.
  replicas: 3
  memoryMiB: 8192
  cpu: "4"
  storage: 100Gi
  storageClass: ""
  drainTimeoutSeconds: 300
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

frontend:
  # With 1, clients cannot connect while it restarts.
  replicas: 2
  memoryMiB: 2048
  cpu: "1"
  drainTimeoutSeconds: 30
  allowPlaintextClients: false
  # For kafka, postgres or http: the name of a Secret with that connector's connection files.
  connectionSecrets: {}
  javaOptions: ""
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
