{{- if .Values.sidecars.enabled }}
{{- $sidecar := list . "sidecar" -}}
# One relay on every node, for that node's pods. See docs/sidecars.md.
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "steadyhand.metadata" $sidecar | nindent 2 }}
spec:
  # A node's new sidecar serves before its old one stops.
  updateStrategy: {type: RollingUpdate, rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}}
  selector:
    matchLabels: {{- include "steadyhand.labels" $sidecar | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $sidecar | nindent 8 }}
      annotations: {{ toJson .Values.sidecars.podAnnotations }}
    spec: {{- include "steadyhand.pod" $sidecar | nindent 6 }}
      {{- include "steadyhand.relay" $sidecar | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata: {{- include "steadyhand.metadata" $sidecar | nindent 2 }}
spec:
  internalTrafficPolicy: Local
  selector: {{- include "steadyhand.labels" $sidecar | nindent 4 }}
  ports:
    - {name: client, port: 2379}
{{- end }}
