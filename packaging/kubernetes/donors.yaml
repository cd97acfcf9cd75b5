apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: farfence-donor
  namespace: farfence
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: farfence-donor}
  minReadySeconds: 30  # A donor's store outlasts its pod. An update replaces one pod at a time.
  template:
    metadata:
      labels: {app.kubernetes.io/name: farfence-donor}
    spec:
      nodeSelector:
        farfence/donor: "true"
      tolerations: [{operator: Exists}]
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      hostNetwork: true
      containers:
        - name: donor
          image: farfence
          command: [farfence, donor, --config=/etc/farfence/settings/farfence.toml, --name=$(NODE), "--listen=$(ADDRESS):7400"]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          securityContext:
            capabilities: {add: [IPC_LOCK, NET_ADMIN, SYS_NICE]}  # To lock its store, enlarge its buffers and go first.
          resources:
            requests: {cpu: "2", memory: 2090Gi}
          volumeMounts:
            - {name: settings, mountPath: /etc/farfence/settings}
            - {name: keys, mountPath: /etc/farfence/keys}
            - {name: store, mountPath: /var/lib/farfence-store}
            - {name: identity, mountPath: /var/lib/farfence}
      volumes:
        - {name: settings, configMap: {name: farfence}}
        - {name: keys, secret: {secretName: farfence, defaultMode: 0400}}
        - {name: store, hostPath: {path: /var/lib/farfence-store, type: Directory}}  # A tmpfs of the machine's.
        - {name: identity, hostPath: {path: /var/lib/farfence, type: DirectoryOrCreate}}
