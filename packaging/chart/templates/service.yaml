{{- $front := list . (ternary "replica" "relay" (empty .Values.relays.count)) -}}
# One address, for clients that cannot take a list. They cannot hedge.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "steadyhand.name" . }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{- include "steadyhand.labels" $front | nindent 4 }}
spec:
  selector: {{- include "steadyhand.labels" $front | nindent 4 }}
  ports:
    - {name: client, port: 2379}
