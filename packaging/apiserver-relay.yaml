# A relay beside a Kubernetes API server, as a static pod, which needs no API server to start.
# Set the image and the endpoints, and put it in /etc/kubernetes/manifests. See docs/from-etcd.md.
apiVersion: v1
kind: Pod
metadata:
  name: steadyhand-relay
  namespace: kube-system
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  securityContext:
    runAsNonRoot: true
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: relay
      image: STEADYHAND_IMAGE
      args:
        - relay
        - --endpoints=STEADYHAND_ENDPOINTS
        - --cacert=/etc/steadyhand/tls/ca.crt
        - --cert=/etc/steadyhand/tls/tls.crt
        - --key=/etc/steadyhand/tls/tls.key
        # Every process on the node can reach this port, so it too asks for a certificate.
        - --listen-client-urls=https://127.0.0.1:23790
        - --cert-file=/etc/steadyhand/tls/tls.crt
        - --key-file=/etc/steadyhand/tls/tls.key
        - --trusted-ca-file=/etc/steadyhand/tls/ca.crt
        - --client-cert-auth
        # The kubelet has no certificate to show. This port serves no keys.
        - --listen-metrics-urls=http://127.0.0.1:23791
      ports:
        - {name: client, containerPort: 23790}
        - {name: metrics, containerPort: 23791}
      # /livez waits for a replica, and no restart of a relay would mend those. /version needs only the relay.
      livenessProbe:
        httpGet: {host: 127.0.0.1, path: /version, port: metrics}
        periodSeconds: 10
        timeoutSeconds: 6
        failureThreshold: 6
      readinessProbe:
        httpGet: {host: 127.0.0.1, path: /readyz, port: metrics}
        periodSeconds: 2
        timeoutSeconds: 6
      resources:
        requests: {cpu: 500m, memory: 512Mi}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: tls, mountPath: /etc/steadyhand/tls, readOnly: true}
  volumes:
    - name: tls
      hostPath: {path: /etc/steadyhand/relay, type: Directory}
