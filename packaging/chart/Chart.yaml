apiVersion: v2
name: steadyhand
description: Leases, locks and config on etcd's API, undisturbed by slow machines
type: application
version: 0.1.0
