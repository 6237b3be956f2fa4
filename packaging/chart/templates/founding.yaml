{{- /*
Replicas on empty volumes may found a cluster only until it has first served. A hook waits for that, and the next
makes a ConfigMap. Every container that starts afterwards gets --initial-cluster-state=existing from it.
An install that may not found waits too, since `helm --wait` does not look at pods that are updated OnDelete.
*/}}
{{- $founds := include "steadyhand.founds" . }}
{{- if or $founds .Release.IsInstall }}
{{- $founding := list . "founding" }}
{{- $marker := include "steadyhand.set" $founding }}
{{- if and $founds .Release.IsInstall (lookup "v1" "ConfigMap" .Release.Namespace $marker) }}
# An uninstall leaves what hooks have made. This hook only removes the ConfigMap of an earlier release.
apiVersion: v1
kind: ConfigMap
metadata: {{- include "steadyhand.metadata" $founding | nindent 2 }}
  annotations:
    helm.sh/hook: pre-install
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
---
{{- end }}
{{ include "steadyhand.wait" (list . "founding") }}
{{- if $founds }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "steadyhand.metadata" $founding | nindent 2 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-weight: "1"
data:
  state: existing
{{- end }}
{{- if .Values.relays.count }}
---
{{ include "steadyhand.wait" (list . "relaying") }}
{{- end }}
{{- end }}

{{/* A hook that waits for a replica to serve, or for "relaying" a relay. That comes last, so that it never prolongs the founding. */}}
{{- define "steadyhand.wait" -}}
{{- $top := first . }}
{{- $forRelays := eq (last .) "relaying" -}}
apiVersion: batch/v1
kind: Job
metadata: {{- include "steadyhand.metadata" . | nindent 2 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-weight: {{ ternary "2" "0" $forRelays | quote }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    metadata:
      labels: {{- include "steadyhand.labels" . | nindent 8 }}
    spec: {{- include "steadyhand.pod" (list $top "replica") | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - {{ include "steadyhand.command" . | indent 10 | trim }}
          args: [wait{{ if $forRelays }}, "--endpoints={{ include "steadyhand.endpoints" (list $top "relay") }}"{{ end }}]
      {{- include "steadyhand.commandVolumes" $top | nindent 6 }}
{{- end }}
