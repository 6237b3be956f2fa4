{{- if .Values.relays.count }}
{{- $relay := list . "relay" -}}
# Relays keep no data. They are a StatefulSet because a client hedges between them, and so needs a name for each.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "steadyhand.metadata" $relay | nindent 2 }}
spec:
  replicas: {{ .Values.relays.count }}
  serviceName: {{ include "steadyhand.set" $relay }}
  podManagementPolicy: Parallel
  {{- include "steadyhand.updates" . | nindent 2 }}
  selector:
    matchLabels: {{- include "steadyhand.labels" $relay | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $relay | nindent 8 }}
      annotations: {{ toJson .Values.relays.podAnnotations }}
    spec: {{- include "steadyhand.pod" $relay | nindent 6 }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - topologyKey: {{ . }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "steadyhand.labels" $relay | nindent 14 }}
        {{- end }}
      {{- include "steadyhand.relay" $relay | nindent 6 }}
---
apiVersion: v1
kind: Service
metadata: {{- include "steadyhand.metadata" $relay | nindent 2 }}
spec:
  clusterIP: None
  # Clients judge each relay themselves, and name servers would remember that a name was missing.
  publishNotReadyAddresses: true
  selector: {{- include "steadyhand.labels" $relay | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: metrics, port: 2381}
---
{{ include "steadyhand.budget" $relay }}
{{- end }}
