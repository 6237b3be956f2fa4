{{- /*
At the founding, a Job adds each standby. They are no hooks, since `helm --wait` runs those only once every pod is ready.
A Job cannot be changed, so each revision has its own.
*/}}
{{- if include "steadyhand.founds" . }}
{{- range untilStep (int .Values.replicas) (include "steadyhand.pods" . | int) 1 }}
{{- $adding := list $ (printf "add-%d-%d" . $.Release.Revision) }}
---
apiVersion: batch/v1
kind: Job
metadata: {{- include "steadyhand.metadata" $adding | nindent 2 }}
spec:
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $adding | nindent 8 }}
    spec: {{- include "steadyhand.pod" (list $ "replica") | nindent 6 }}
      restartPolicy: OnFailure
      initContainers:
        - {{ include "steadyhand.command" (list $ "wait") | indent 10 | trim }}
          args: [wait]
      containers:
        - {{ include "steadyhand.command" $adding | indent 10 | trim }}
          args: {{ include "steadyhand.addStandby" (list $ .) | splitList " " | toJson }}
      {{- include "steadyhand.commandVolumes" $ | nindent 6 }}
{{- end }}
{{- end }}
