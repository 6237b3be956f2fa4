{{- if .Values.relays.count }}
{{- $relay := list . "relay" }}
{{- $scheme := include "steadyhand.scheme" . }}
{{- $tls := .Values.tls -}}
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
      containers:
        - {{ include "steadyhand.container" $relay | indent 10 | trim }}
          args:
            - relay
            - --name=$(POD_NAME)
            - --endpoints={{ include "steadyhand.endpoints" (list . "replica") }}
            - --listen-client-urls={{ $scheme }}://0.0.0.0:2379
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- if $tls.secret }}
            - --cert-file=/etc/steadyhand/tls/tls.crt
            - --key-file=/etc/steadyhand/tls/tls.key
            - --cacert=/etc/steadyhand/tls/ca.crt
            {{- end }}
            {{- if $tls.clientCertAuth }}
            - --trusted-ca-file=/etc/steadyhand/tls/ca.crt
            - --client-cert-auth
            - --cert=/etc/steadyhand/tls/tls.crt
            - --key=/etc/steadyhand/tls/tls.key
            {{- end }}
            {{- range .Values.relays.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: client, containerPort: 2379}
            - {name: metrics, containerPort: 2381}
          # /livez waits for a replica, and no restart of a relay would mend those. /version needs only the relay.
          livenessProbe:
            httpGet: {path: /version, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 6
          resources: {{ toJson .Values.relays.resources }}
      {{- if $tls.secret }}
          volumeMounts:
            - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: {{ quote $tls.secret }}}
      {{- end }}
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
