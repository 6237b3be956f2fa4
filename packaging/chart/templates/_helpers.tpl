{{- define "steadyhand.name" -}}
{{ .Release.Name }}{{ if not (contains "steadyhand" .Release.Name) }}-steadyhand{{ end }}
{{- end }}

{{- define "steadyhand.scheme" -}}
http{{ if .Values.tls.secret }}s{{ end }}
{{- end }}

{{- define "steadyhand.token" -}}
{{ .Values.clusterToken | default (printf "%s.%s" .Release.Namespace .Release.Name) }}
{{- end }}

{{/* Whether replicas may found a cluster: at the install, and at an upgrade of an install that has never served. */}}
{{- define "steadyhand.founds" -}}
{{- $set := lookup "apps/v1" "StatefulSet" .Release.Namespace (include "steadyhand.set" (list . "replica")) }}
{{- $marked := lookup "v1" "ConfigMap" .Release.Namespace (include "steadyhand.set" (list . "founding")) }}
{{- $served := or $marked (dig "status" "readyReplicas" 0 $set) (contains "--initial-cluster-state=existing" (toJson $set.spec)) }}
{{- if and (not .Values.founded) (or .Release.IsInstall (and $set (not $served))) }}true{{ end }}
{{- end }}

{{/* Any of these may come to vote, so they are one StatefulSet, of which only one pod is updated or evicted at a time. */}}
{{- define "steadyhand.pods" -}}
{{ add .Values.replicas (.Values.standbys | default 0) }}
{{- end }}

{{/* The arguments that add the pod of some number as a standby. This takes a list of the chart's context and that number. */}}
{{- define "steadyhand.addStandby" -}}
{{- $replica := list (first .) "replica" }}
{{- $pod := print (include "steadyhand.set" $replica) "-" (last .) -}}
member add {{ $pod }} --standby --peer-urls={{ include "steadyhand.scheme" (first .) }}://{{ $pod }}.{{ include "steadyhand.domain" $replica }}:2380
{{- end }}

{{/* From Kubernetes 1.35 a pod has its node's zone as a label. Otherwise this is empty. Unlike --zone, it lets an older image start. */}}
{{- define "steadyhand.zoneEnv" -}}
- name: ETCD_ZONE
  valueFrom:
    fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
{{- end }}

{{- define "steadyhand.commandEnv" -}}
- name: ETCDCTL_ENDPOINTS
  value: {{ include "steadyhand.endpoints" (list . "replica") }}
{{- if .Values.tls.secret }}
- {name: ETCDCTL_CACERT, value: /etc/steadyhand/tls/ca.crt}
{{- end }}
{{- if .Values.tls.clientCertAuth }}
- {name: ETCDCTL_CERT, value: /etc/steadyhand/tls/tls.crt}
- {name: ETCDCTL_KEY, value: /etc/steadyhand/tls/tls.key}
{{- end }}
{{- end }}

{{/* The rest take a list of the chart's context and a component: "replica", "relay", "sidecar", "archiver", or for the hooks "founding" or "relaying". */}}

{{/* The name of a component's StatefulSet, headless Service and disruption budget. */}}
{{- define "steadyhand.set" -}}
{{ include "steadyhand.name" (first .) }}-{{ last . }}
{{- end }}

{{- define "steadyhand.domain" -}}
{{ include "steadyhand.set" . }}.{{ (first .).Release.Namespace }}.svc
{{- end }}

{{- define "steadyhand.endpoints" -}}
{{- $top := first . }}
{{- $count := ternary (include "steadyhand.pods" $top) $top.Values.relays.count (eq (last .) "replica") }}
{{- range $i := until (int $count) }}
{{- if $i }},{{ end }}
{{- include "steadyhand.scheme" $top }}://{{ include "steadyhand.set" $ }}-{{ $i }}.{{ include "steadyhand.domain" $ }}:2379
{{- end }}
{{- end }}

{{- define "steadyhand.labels" -}}
app.kubernetes.io/name: steadyhand
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "steadyhand.metadata" -}}
name: {{ include "steadyhand.set" . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels: {{- include "steadyhand.labels" . | nindent 2 }}
{{- end }}

{{- define "steadyhand.budget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "steadyhand.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "steadyhand.labels" . | nindent 6 }}
{{- end }}

{{/* What the pods of all components have in common. */}}
{{- define "steadyhand.pod" -}}
{{- $values := (first .).Values }}
{{- $own := get (dict "replica" $values "relay" $values.relays "sidecar" $values.sidecars "archiver" $values.archive) (last .) -}}
automountServiceAccountToken: false
# A Service named etcd would set ETCD_* variables, which are flags.
enableServiceLinks: false
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
priorityClassName: {{ quote $own.priorityClassName }}
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "steadyhand.container" -}}
name: {{ last . }}
image: {{ (first .).Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* A container of a Job, but for its arguments. */}}
{{- define "steadyhand.command" -}}
{{ include "steadyhand.container" . }}
env: {{- include "steadyhand.commandEnv" (first .) | nindent 2 }}
resources: {limits: {cpu: 100m, memory: 128Mi}}
{{- if (first .).Values.tls.secret }}
volumeMounts:
  - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
{{- end }}
{{- end }}

{{/* The volumes of such a Job. This takes the chart's context. */}}
{{- define "steadyhand.commandVolumes" }}
{{- with .Values.tls.secret -}}
volumes:
  - name: tls
    secret: {secretName: {{ quote . }}}
{{- end }}
{{- end }}

{{/* Before Kubernetes 1.37, a rolling update of parallel pods replaces a ready one while another is down. This takes the chart's context. */}}
{{- define "steadyhand.rolls" -}}
{{ if semverCompare ">=1.37.0-0" .Capabilities.KubeVersion.Version }}true{{ end }}
{{- end }}

{{- define "steadyhand.updates" -}}
{{- if include "steadyhand.rolls" . -}}
# Without a partition, an unready pod may be made again from the old template, and deleted for that, endlessly.
updateStrategy: {type: RollingUpdate, rollingUpdate: {partition: 0}}
{{- else -}}
updateStrategy: {type: OnDelete}
{{- end }}
# Name servers keep a pod's old address for 30 s, and a client may then spend 20 s on calling it.
minReadySeconds: 60
{{- end }}
