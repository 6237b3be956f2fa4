{{- $replica := list . "replica" }}
{{- $set := include "steadyhand.set" $replica }}
{{- $domain := include "steadyhand.domain" $replica }}
{{- $scheme := include "steadyhand.scheme" . }}
{{- $tls := .Values.tls }}
{{- $token := include "steadyhand.token" . }}
{{- $founds := include "steadyhand.founds" . }}
{{- /* A sole member whose peer port others can reach would wait for `steadyhand init`. */}}
{{- $alone := eq (int .Values.replicas) 1 }}
{{- $peerURL := printf "%s://%s:2380" $scheme (ternary "127.0.0.1" (print "$(POD_NAME)." $domain) $alone) }}
{{- $members := list }}
{{- range until (int .Values.replicas) }}
{{- $pod := printf "%s-%d" $set . }}
{{- $members = append $members (print $pod "=" (replace "$(POD_NAME)" $pod $peerURL)) }}
{{- end }}
{{- $standbys := list }}
{{- range untilStep (int .Values.replicas) (include "steadyhand.pods" . | int) 1 }}
{{- $standbys = append $standbys (printf "%s-%d" $set .) }}
{{- end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "steadyhand.metadata" $replica | nindent 2 }}
  annotations:
    steadyhand/members: {{ quote .Values.replicas }}
    steadyhand/pods: {{ include "steadyhand.pods" . | quote }}
    steadyhand/scheme: {{ $scheme }}
    steadyhand/token: {{ quote $token }}
spec:
  replicas: {{ include "steadyhand.pods" . }}
  serviceName: {{ $set }}
  # At the founding, and after most pods were lost, none is ready until all have started.
  podManagementPolicy: Parallel
  {{- include "steadyhand.updates" . | nindent 2 }}
  selector:
    matchLabels: {{- include "steadyhand.labels" $replica | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $replica | nindent 8 }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec: {{- include "steadyhand.pod" $replica | nindent 6 }}
      {{- if .Values.spread.requireNodes }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "steadyhand.labels" $replica | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" .Values.spread.requireZones }}
          labelSelector:
            matchLabels: {{- include "steadyhand.labels" $replica | nindent 14 }}
      containers:
        - {{ include "steadyhand.container" $replica | indent 10 | trim }}
          args:
            - serve
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/steadyhand/data
            - --runtime-dir=/run/steadyhand
            - --listen-client-urls={{ $scheme }}://0.0.0.0:2379
            - --listen-peer-urls={{ $scheme }}://{{ ternary "127.0.0.1" "0.0.0.0" $alone }}:2380
            # The kubelet has no certificate to show, so the probes have a port without TLS.
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --advertise-client-urls={{ $scheme }}://$(POD_NAME).{{ $domain }}:2379
            - --initial-advertise-peer-urls={{ $peerURL }}
            - --initial-cluster={{ join "," $members }}
            {{- with $standbys }}
            - --initial-standbys={{ join "," . }}
            {{- end }}
            {{- if not $founds }}
            - --initial-cluster-state=existing
            {{- end }}
            - {{ print "--initial-cluster-token=" $token | quote }}
            {{- if $tls.secret }}
            - --cert-file=/etc/steadyhand/tls/tls.crt
            - --key-file=/etc/steadyhand/tls/tls.key
            - --peer-cert-file=/etc/steadyhand/peer-tls/tls.crt
            - --peer-key-file=/etc/steadyhand/peer-tls/tls.key
            - --peer-trusted-ca-file=/etc/steadyhand/peer-tls/ca.crt
            {{- end }}
            {{- if $tls.clientCertAuth }}
            - --trusted-ca-file=/etc/steadyhand/tls/ca.crt
            - --client-cert-auth
            {{- end }}
            {{- with $tls.relayCommonName }}
            - {{ print "--relay-cert-cn=" . | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- include "steadyhand.zoneEnv" . | nindent 12 }}
            {{- if $founds }}
            - name: ETCD_INITIAL_CLUSTER_STATE
              valueFrom:
                configMapKeyRef: {name: {{ include "steadyhand.set" (list . "founding") }}, key: state, optional: true}
            {{- end }}
            {{- if .Values.trustPeerNetwork }}
            # Unlike the flag, this lets an older image start.
            - {name: ETCD_TRUST_PEER_NETWORK, value: "true"}
            {{- end }}
            # The rest are for commands such as `kubectl exec POD -- steadyhand status`.
            {{- include "steadyhand.commandEnv" . | nindent 12 }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          # Only /livez may end a replica. One that is unready is catching up, or waiting for the others.
          startupProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 6
          resources: {{ toJson .Values.resources }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/steadyhand}
            - {name: runtime, mountPath: /run/steadyhand}
            {{- if $tls.secret }}
            - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
            - {name: peer-tls, mountPath: /etc/steadyhand/peer-tls, readOnly: true}
            {{- end }}
      volumes:
        # The record that tells a restart from an old disk must be in memory, and outlast the container.
        - name: runtime
          {{- with .Values.runtimeHostPath }}
          hostPath: {path: {{ quote . }}, type: Directory}
          {{- else }}
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
          {{- end }}
        {{- if $tls.secret }}
        - name: tls
          secret: {secretName: {{ quote $tls.secret }}}
        - name: peer-tls
          secret: {secretName: {{ quote $tls.peerSecret }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
---
apiVersion: v1
kind: Service
metadata: {{- include "steadyhand.metadata" $replica | nindent 2 }}
spec:
  clusterIP: None
  # Replicas must find each other to become ready.
  publishNotReadyAddresses: true
  selector: {{- include "steadyhand.labels" $replica | nindent 4 }}
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
    - {name: metrics, port: 2381}
---
# An evicted pod loses its record, so only one may go at a time, however many replicas there are.
{{ include "steadyhand.budget" $replica }}
