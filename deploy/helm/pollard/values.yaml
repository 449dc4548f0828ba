# docs/kubernetes.md has the installation. Values marked "permanent" become part of the genesis.

# Required: an image built from deploy/Containerfile, with its tag or digest.
image: ""
imagePullSecrets: []

# Required and permanent: at least 3 values of the label topology.kubernetes.io/zone. Orderers and nodes take them in turn.
zones: []
# Permanent: the replicas of each shard, 3 or 5.
shardReplicas: 3

history:
  # Required: s3://BUCKET/PREFIX, or an absolute path together with claimName.
  location: ""
  # A Secret with the AWS_ variables of docs/backup.md.
  credentialsSecret: ""
  # An existing service account with a workload identity, for the pods that use the location.
  serviceAccountName: ""
  # A ReadWriteMany claim, which is mounted at location. `pollard init` must write to it under that path, as user 65532.
  claimName: ""

orderers:
  # Runs `pollard bootstrap` before each orderer. It is safe to leave on. Turned off after the first start, it takes
  # the location's credentials away from the orderers, and an empty volume no longer waits for the location.
  bootstrap: true
  # A StatefulSet's storage cannot change. To grow a volume, edit its claim.
  storage: {size: 200Gi, className: ""}
  resources:
    requests: {cpu: 2, memory: 2Gi}
    limits: {memory: 2Gi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

nodes:
  count: 3
  storage: {size: 1Ti, className: ""}
  # A node takes its memory budget from the limit. There is no CPU limit, since throttling looks like a failure to its peers.
  resources:
    requests: {cpu: 4, memory: 16Gi}
    limits: {memory: 16Gi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}

provers:
  # The provers that have keys. All of them run, unless autoscaling is enabled.
  count: 3
  # Each prover's concurrent proofs, and the cores that it requests.
  workers: 4
  resources:
    requests: {memory: 1Gi}
    limits: {memory: 1Gi}
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  autoscaling:
    # Fits the pool to the load, between minCount and count. It is off because it needs an adapter that serves
    # the external metric pollard_dispatcher_required_workers: see journal/kubernetes.md.
    enabled: false
    minCount: 2

rollout:
  # The time for which an upgrade waits for health before each restart.
  stepTimeout: 30m
  resources:
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 256Mi}

# With `helm template --show-only templates/topology.yaml`, prints the input of `pollard init` and `pollard issue`.
printTopology: false
