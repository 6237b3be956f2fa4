{{- if .Values.archive.url }}
{{- $archiver := list . "archiver" }}
{{- $own := .Values.archive }}
{{- $secrets := dict "tls" .Values.tls.secret "s3" $own.caSecret -}}
# The archiver keeps all its state in the archive, and two at once do no harm. So an update starts the new one first.
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "steadyhand.metadata" $archiver | nindent 2 }}
spec:
  replicas: 1
  # An archiver whose store refuses it exits within about a minute. Until then the old one must stay.
  minReadySeconds: 90
  selector:
    matchLabels: {{- include "steadyhand.labels" $archiver | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steadyhand.labels" $archiver | nindent 8 }}
      annotations: {{ toJson $own.podAnnotations }}
    spec: {{- include "steadyhand.pod" $archiver | nindent 6 }}
      containers:
        - {{ include "steadyhand.container" $archiver | indent 10 | trim }}
          args:
            - archive
            - {{ printf "--to=%s" $own.url | quote }}
            {{- range $own.encryptTo }}
            - {{ printf "--encrypt-to=%s" . | quote }}
            {{- end }}
            {{- range $own.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env: {{- include "steadyhand.commandEnv" . | nindent 12 }}
            {{- if $own.caSecret }}
            - {name: SSL_CERT_FILE, value: /etc/steadyhand/s3/ca.crt}
            {{- end }}
          envFrom:
            - secretRef: {name: {{ quote $own.secret }}}
          resources: {{ toJson $own.resources }}
          volumeMounts:
            {{- range $name, $secret := $secrets }}{{ if $secret }}
            - {name: {{ $name }}, mountPath: /etc/steadyhand/{{ $name }}, readOnly: true}
            {{- end }}{{ end }}
      volumes:
        {{- range $name, $secret := $secrets }}{{ if $secret }}
        - name: {{ $name }}
          secret: {secretName: {{ quote $secret }}}
        {{- end }}{{ end }}
{{- end }}
