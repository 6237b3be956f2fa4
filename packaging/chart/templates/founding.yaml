{{- /*
Replicas on empty volumes may found a cluster only until it has first served. A hook waits for that, and the next
makes a ConfigMap. Every container that starts afterwards gets --initial-cluster-state=existing from it.
An install that may not found waits too, since `helm --wait` does not look at pods that are updated OnDelete.
*/}}
{{- $founds := include "steadyhand.founds" . }}
{{- if or $founds .Release.IsInstall }}
{{- $replica := list . "replica" }}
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
apiVersion: batch/v1
kind: Job
metadata: {{- include "steadyhand.metadata" $founding | nindent 2 }}
  annotations:
    helm.sh/hook: post-install,post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $founding | nindent 8 }}
    spec: {{- include "steadyhand.pod" $replica | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - {{ include "steadyhand.container" $founding | indent 10 | trim }}
          args: [wait]
          env: {{- include "steadyhand.commandEnv" . | nindent 12 }}
          resources: {limits: {cpu: 100m, memory: 128Mi}}
      {{- with .Values.tls.secret }}
          volumeMounts:
            - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: {{ quote . }}}
      {{- end }}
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
{{- end }}
