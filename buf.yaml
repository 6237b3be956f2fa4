version: v2
modules:
  - path: .
    excludes: [conformance] # it has Node's packages, once its tests have run
