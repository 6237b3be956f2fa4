# The name, with its tag or digest, under which you have pushed the image. Required.
image: ""
imagePullSecrets: []

# 3, 5 or 7, or 1 for development. Five stay fast with two slow or dead. It cannot be changed after the install.
replicas: 5
# Up to 4 more pods, which take the votes of slow ones: see docs/standbys.md. It can be raised later, but not lowered.
standbys: 0
# Helm founds the cluster only at the install. Set this to forbid even that. A tool that renders every update
# as an install, as `helm template` does, should set it once the cluster has served.
founded: false
# Give a new one to found a cluster afresh under a name that has been used. By default, the namespace and the name.
# It cannot be changed after the install.
clusterToken: ""

# The memory budget is nine tenths of the limit: see docs/capacity.md. A limit on CPU would make replicas slow.
resources:
  requests:
    cpu: "1"
  limits:
    memory: 2Gi
# Three times the data, plus 0.7 GB: see docs/capacity.md. Kubernetes refuses a later change, so enlarge each claim instead.
storage:
  size: 10Gi
  className: ""
# A folder in memory on every node, which user 65532 may write to. With it, a pod that is replaced on the same node
# counts as restarted, and without it as rebooted. It is unset because Pod Security's baseline forbids host paths.
runtimeHostPath: ""

spread:
  # No two replicas share a node. Turn it off only to try the chart on fewer nodes than replicas.
  requireNodes: true
  # Replicas wait for a place that keeps the zones even. Otherwise that is a preference, and nodes need no zone.
  requireZones: false
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}
# More flags for `steadyhand serve`.
extraArgs: []

# Allows authentication without TLS between the replicas. Set it only if a NetworkPolicy or a mesh keeps all others from port 2380.
trustPeerNetwork: false

# Both Secrets have tls.crt, tls.key and ca.crt. Give both or neither. docs/deploy.md lists the names to certify.
tls:
  # For the client ports of replicas and relays. Relays also show it to the replicas.
  secret: ""
  peerSecret: ""
  # Clients need a certificate from the first Secret's ca.crt, and its common name is their user.
  clientCertAuth: false
  # The common name in the first Secret, if relays may speak for users who are known by a certificate.
  relayCommonName: ""

relays:
  count: 0
  resources:
    requests:
      cpu: "1"
    limits:
      memory: 1Gi
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  # More flags for `steadyhand relay`.
  extraArgs: []

# A relay on every node, which does the failover for that node's pods. It uses the relays above, if there are any. See docs/sidecars.md.
sidecars:
  enabled: false
  # Required with TLS. It is like tls.secret, but goes to every node, so give it a key and a common name of its own.
  tlsSecret: ""
  # A sidecar refuses a response of over about a third of its limit.
  resources:
    requests:
      cpu: 50m
      memory: 48Mi
    limits:
      memory: 256Mi
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  # More flags for `steadyhand relay`.
  extraArgs: []

# Keeps backups and the log between them, so that any moment can be restored. See docs/backup.md.
archive:
  # s3://BUCKET/PREFIX. Without it there is no archiver.
  url: ""
  # Required with a URL. Its keys become variables: AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY,
  # and ETCDCTL_USER, as root:PASSWORD, if authentication is on.
  secret: ""
  # A Secret whose ca.crt verifies an https endpoint. The image trusts no CA by itself.
  caSecret: ""
  # Public keys of age. With none the archive is in the clear, which is refused once authentication is on.
  encryptTo: []
  resources:
    requests:
      cpu: 100m
      memory: 128Mi
    limits:
      memory: 1Gi
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  podAnnotations: {}
  # More flags for `steadyhand archive`.
  extraArgs: []
