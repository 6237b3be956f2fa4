# An image, a chart, and how to check them without a node

There was no image or chart. The usual chart for a replicated store would harm this one: an ordered start never founds a cluster, a liveness probe on `/readyz` kills replicas
that are waiting, and a budget of two evictions in five leaves nothing to spare, since an evicted pod counts as rebooted. [The manual](../docs/deploy.md) has the result.

## Choices

| Question | Chosen | Considered, and not built |
|---|---|---|
| What builds the image | Buildah, from a Containerfile that runs nothing, so it needs no emulator. Two builds gave the same SHA-256. | A program on go-containerregistry: one tool fewer to install, but code of our own where people expect a Containerfile. |
| The runtime folder | An `emptyDir` in memory, with a host path as an option. | A host path by default. Pod Security forbids it, and `DirectoryOrCreate` makes a folder that only root can write, so every restart would count as a reboot. |
| `--initial-cluster-state` | The value `founded`, and later [a hook](bugs/b1504-one-id-two-histories.md#the-chart-founds-once). | `existing` at any Helm upgrade: an install with a mistyped image could then never be founded. |
| Relays | A StatefulSet, for a name each. | A Deployment behind one address, across which no client can hedge. |
| Changing `replicas` or the scheme | Refused. | Hooks that call `member add`, which could not be tested without a kubelet. |

## The check

Its tests take 35 s and the release 28 s, or 75 s when neither architecture is in Go's cache, on a busy 32-core machine with `GOMAXPROCS=6`.
The tools were Helm 4.2.0, Compose 5.5.1, Buildah 1.28.2, Skopeo 1.9.3, umoci 0.4.7 and runc 1.1.5.

It passed at once, so seven faults were planted, and it failed for each: `/readyz` for `/livez`; no runtime folder in the chart; none in the Compose file;
no `--initial-cluster-state`; no `--relay-cert-cn`; no `fsGroup`; and B790.
Apart from the check, `skopeo copy --all` pushed both architectures to a registry on loopback. An ordinary user's Buildah gave the same amd64 digest as root's.
That user could not then delete the folder of user 65532 in Buildah's store, so the release ended with 1 (B791). Buildah now empties the store itself. The check runs as root, and does not cover that.

## A real control plane

kube-apiserver and kube-controller-manager 1.37.2 ran on loopback. Their storage was three of the chart's replicas under runc, with TLS, behind the static pod's relay.
There was no node, so pods were marked ready through their status.

- Six releases were installed, with and without relays, TLS, client certificates and a host path. Every pod was made, with no warning. Three releases were under Pod Security's `restricted`.
- The static pod passed strict validation.
- Upgrades that changed `replicas` or turned TLS on were refused, as was a release's name of 34 characters. One of 33 got its pods.
- One eviction was allowed, and the second refused.
- An update had not taken the next pod 8 s after the last was ready, and had after 19 s.

## B790: an update deleted an unready pod endlessly

The first chart said `updateStrategy: {type: RollingUpdate}`, which looks like the default. In the middle of an update, a pod of the old template was marked unready.
The controller deleted it, made it again *from the old template*, and deleted that, over and over. The update stood still, with that replica never up.
The guess had been a different danger: that the update would go on past the unready pod, and take a second one down. Version 1.37.2 did not.

With `rollingUpdate: {partition: 0}` the pod was replaced once, from the new template, and the update went on when it was ready.
Neither the linter nor the API server objects to the first form. The check has no controller, so it asserts the field.

## B820: an upgrade could change the token

Trying each value against a real API server showed that `helm upgrade` took a new `clusterToken`, as it would if `--reuse-values` were forgotten. Replicas with data ignore the token, so nothing would show
until one lost its volume. A real replica that was emptied and given another token ignored the cluster's calls. The chart now records the token and refuses a change.
That takes Helm's `lookup`, and so an API server. It was seen to be accepted before and refused after, and has no automatic test.

## One replica

The chart refused `replicas=1`, since a sole member with a peer port beyond loopback needs `init`, which must not run at every start. The chart adds no members, so that port is now on loopback.

## In continuous integration

The check is the stage `packaging`. Its tests passed 30 times of 30 on a busy machine, where the whole stage took 112 s with `GOMAXPROCS=6`, 43 of them in the tests.
Debian has neither Helm nor this Compose, so a missing tool skips the stage even there, with a message. A real API server is left out, because building one takes a quarter of an hour.

## Details beyond the manual

- `scripts/test packaging` builds the last commit's release, lints the chart, and has Compose validate its file. It then runs their containers under runc, from the image, with their users, arguments, volumes, memory limits and probes.
  It founds clusters of one, three and five, replaces each pod, loses a volume, restarts a majority with and without records, and uses TLS and users.
  It needs root, `helm`, `docker-compose`, `buildah`, `skopeo`, `umoci`, `runc`, `ip` and `systemd-analyze`.
