# Three replicas, a relay and an archiver on one machine, for development. See docs/deploy.md.
#
#     STEADYHAND_IMAGE=NAME:TAG docker compose -f packaging/compose.yaml up -d
name: steadyhand

x-container: &container
  image: ${STEADYHAND_IMAGE:?set it to the name that you gave the image}
  restart: unless-stopped
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # Without a limit, each replica would count on three quarters of the machine.
  mem_limit: 1g
  stop_grace_period: 30s

x-environment: &environment
  ETCD_DATA_DIR: /var/lib/steadyhand/data
  ETCD_RUNTIME_DIR: /run/steadyhand
  ETCD_LISTEN_CLIENT_URLS: http://0.0.0.0:2379
  ETCD_LISTEN_PEER_URLS: http://0.0.0.0:2380
  # The peer ports are not published, so only this machine and these containers reach them. This allows `etcdctl auth enable`.
  ETCD_TRUST_PEER_NETWORK: "true"
  ETCD_INITIAL_CLUSTER: r1=http://r1:2380,r2=http://r2:2380,r3=http://r3:2380
  # For commands such as `docker compose exec r1 steadyhand status`.
  ETCDCTL_ENDPOINTS: &replicas http://r1:2379,http://r2:2379,http://r3:2379

services:
  r1:
    <<: *container
    command: serve --name r1 --advertise-client-urls http://r1:2379 --initial-advertise-peer-urls http://r1:2380
    environment: *environment
    volumes: ["r1:/var/lib/steadyhand", "runtime:/run/steadyhand"]
  r2:
    <<: *container
    command: serve --name r2 --advertise-client-urls http://r2:2379 --initial-advertise-peer-urls http://r2:2380
    environment: *environment
    volumes: ["r2:/var/lib/steadyhand", "runtime:/run/steadyhand"]
  r3:
    <<: *container
    command: serve --name r3 --advertise-client-urls http://r3:2379 --initial-advertise-peer-urls http://r3:2380
    environment: *environment
    volumes: ["r3:/var/lib/steadyhand", "runtime:/run/steadyhand"]
  relay:
    <<: *container
    command: [relay, --name, relay, --listen-client-urls, "http://0.0.0.0:2379", --endpoints, *replicas]
    ports: ["127.0.0.1:2379:2379"]
  archiver:
    <<: *container
    # With authentication on, add --user root:PASSWORD and --encrypt-to.
    command: [archive, --to, /var/lib/steadyhand/archive, --keep, 24h, --endpoints, *replicas]
    volumes: ["archive:/var/lib/steadyhand"]

volumes:
  r1:
  r2:
  r3:
  archive:
  # The records that tell a restart from an old disk. They last while any replica's container runs.
  runtime:
    driver_opts: {type: tmpfs, device: tmpfs, o: "size=1m,uid=65532,gid=65532,mode=0700"}
