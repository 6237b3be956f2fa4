{{/* The container and the volumes of a relay's pod. This takes a list of the chart's context and "relay" or "sidecar". */}}
{{- define "steadyhand.relay" -}}
{{- $top := first . }}
{{- $isSidecar := eq (last .) "sidecar" }}
{{- $own := ternary $top.Values.sidecars $top.Values.relays $isSidecar }}
{{- $secret := ternary $top.Values.sidecars.tlsSecret $top.Values.tls.secret $isSidecar }}
{{- $upstream := ternary "relay" "replica" (and $isSidecar (not (empty $top.Values.relays.count))) -}}
containers:
  - {{ include "steadyhand.container" . | indent 4 | trim }}
    args:
      - relay
      {{- if $isSidecar }}
      - --sidecar
      {{- end }}
      - --name=$(POD_NAME)
      - --endpoints={{ include "steadyhand.endpoints" (list $top $upstream) }}
      - --listen-client-urls={{ include "steadyhand.scheme" $top }}://0.0.0.0:2379
      - --listen-metrics-urls=http://0.0.0.0:2381
      {{- if $secret }}
      - --cert-file=/etc/steadyhand/tls/tls.crt
      - --key-file=/etc/steadyhand/tls/tls.key
      - --cacert=/etc/steadyhand/tls/ca.crt
      {{- end }}
      {{- if $top.Values.tls.clientCertAuth }}
      - --trusted-ca-file=/etc/steadyhand/tls/ca.crt
      - --client-cert-auth
      - --cert=/etc/steadyhand/tls/tls.crt
      - --key=/etc/steadyhand/tls/tls.key
      {{- end }}
      {{- range $own.extraArgs }}
      - {{ quote . }}
      {{- end }}
    env:
      - name: POD_NAME
        valueFrom:
          fieldRef: {fieldPath: metadata.name}
      {{- include "steadyhand.zoneEnv" . | nindent 6 }}
    ports:
      - {name: client, containerPort: 2379}
      - {name: metrics, containerPort: 2381}
    # /livez waits for a replica, and no restart of a relay would mend those. /version needs only the relay.
    livenessProbe:
      httpGet: {path: /version, port: metrics}
      periodSeconds: 10
      timeoutSeconds: 6
    {{- if $isSidecar }}
    # An update waits for this. Afterwards a sidecar stays ready, since its node's pods have no other.
    startupProbe:
      failureThreshold: 900
    {{- else }}
    readinessProbe:
    {{- end }}
      httpGet: {path: /readyz, port: metrics}
      periodSeconds: 2
      timeoutSeconds: 6
    resources: {{ toJson $own.resources }}
{{- if $secret }}
    volumeMounts:
      - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
volumes:
  - name: tls
    secret: {secretName: {{ quote $secret }}}
{{- end }}
{{- end }}
