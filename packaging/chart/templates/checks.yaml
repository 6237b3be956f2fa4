{{- /* Refuses what values.schema.json cannot, or cannot explain. It renders nothing. */}}
{{- $tls := .Values.tls }}
{{- if not .Values.image }}
{{- fail "set image to the name under which you have pushed the image" }}
{{- end }}
{{- if ne (empty $tls.secret) (empty $tls.peerSecret) }}
{{- fail "give both tls.secret and tls.peerSecret, or neither" }}
{{- end }}
{{- if and .Values.standbys (eq (int .Values.replicas) 1) }}
{{- fail "standbys need three replicas or more" }}
{{- end }}
{{- if and $tls.clientCertAuth (not $tls.secret) }}
{{- fail "tls.clientCertAuth needs tls.secret" }}
{{- end }}
{{- if and .Values.sidecars.enabled (ne (empty $tls.secret) (empty .Values.sidecars.tlsSecret)) }}
{{- fail "give both tls.secret and sidecars.tlsSecret, or neither" }}
{{- end }}
{{- if and .Values.archive.url (not .Values.archive.secret) }}
{{- fail "archive.url needs archive.secret" }}
{{- end }}
{{- if and $tls.relayCommonName (not $tls.clientCertAuth) }}
{{- fail "tls.relayCommonName needs tls.clientCertAuth" }}
{{- end }}

{{- /* Kubernetes accepts a StatefulSet with a longer name, and then cannot label its pods. */}}
{{- $set := include "steadyhand.set" (list . "replica") }}
{{- if gt (len $set) 52 }}
{{- fail (printf "the release's name is too long: %s has over 52 characters" $set) }}
{{- end }}

{{- /* The members and their peer URLs are in the cluster's log, which flags do not change. */}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $set }}
{{- $members := get .metadata.annotations "steadyhand/members" }}
{{- if ne $members (toString $.Values.replicas) }}
{{- fail (printf "replicas must stay %s: the chart does not add or remove members" $members) }}
{{- end }}
{{- if lt (include "steadyhand.pods" $ | int) (get .metadata.annotations "steadyhand/pods" | int) }}
{{- fail "standbys cannot be lowered: the last pods may be voters by now" }}
{{- end }}
{{- if ne (get .metadata.annotations "steadyhand/scheme") (include "steadyhand.scheme" $) }}
{{- fail "TLS cannot be turned on or off after the install: the peers would not reach each other" }}
{{- end }}
{{- $token := get .metadata.annotations "steadyhand/token" }}
{{- if and $token (ne $token (include "steadyhand.token" $)) }}
{{- fail (printf "clusterToken must stay %q: with another, a replica that loses its volume cannot rejoin" $token) }}
{{- end }}
{{- end }}
