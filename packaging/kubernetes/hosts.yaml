apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: farfence-host
  namespace: farfence
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: farfence-host}
  minReadySeconds: 10  # Programs wait while their daemon is away, so a bad update must stop at one host.
  template:
    metadata:
      labels: {app.kubernetes.io/name: farfence-host}
    spec:
      nodeSelector:
        farfence/host: "true"
      tolerations: [{operator: Exists}]
      priorityClassName: system-node-critical  # It is never evicted, and stops after the programs.
      serviceAccountName: farfence-host
      hostNetwork: true
      hostPID: true
      containers:
        - name: host
          image: farfence
          command: [farfence, host, --config=/etc/farfence/settings/farfence.toml, --name=$(NODE), "--listen=$(ADDRESS):7401"]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          securityContext: {privileged: true}  # Which also shows it the machine's cgroups.
          resources:
            requests: {cpu: "2", memory: 1Gi}  # The cache is charged to the programs' own pods.
          volumeMounts:
            - {name: settings, mountPath: /etc/farfence/settings}
            - {name: keys, mountPath: /etc/farfence/keys}
            - {name: socket, mountPath: /run/farfence}
            - {name: state, mountPath: /run/farfence-host}
            - {name: identity, mountPath: /var/lib/farfence}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
        # A kubelet that restarts may clear these resources, so they are offered again and again.
        - name: resources
          image: farfence
          command:
            - sh
            - -c
            - |
              trap exit TERM
              cd /var/run/secrets/kubernetes.io/serviceaccount
              while :; do
                printf 'Authorization: Bearer %s\n' "`cat token`" |
                  curl --silent --show-error --fail --max-time 30 --output /dev/null --cacert ca.crt --header @- \
                    --request PATCH --header 'Content-Type: application/merge-patch+json' \
                    --data '{"status": {"capacity": {"farfence/cache": "$(CACHE)", "farfence/room": "$(ROOM)"}}}' \
                    "https://$KUBERNETES_SERVICE_HOST:$KUBERNETES_SERVICE_PORT/api/v1/nodes/$(NODE)/status"
                sleep 30 & wait
              done
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          envFrom: [{configMapRef: {name: farfence-resources}}]
          securityContext:
            runAsUser: 65534
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          resources:
            requests: {cpu: 10m, memory: 16Mi}
      volumes:
        - {name: settings, configMap: {name: farfence}}
        - {name: keys, secret: {secretName: farfence, defaultMode: 0400}}
        - {name: socket, hostPath: {path: /run/farfence, type: DirectoryOrCreate}}
        - {name: state, hostPath: {path: /run/farfence-host, type: DirectoryOrCreate}}
        - {name: identity, hostPath: {path: /var/lib/farfence, type: DirectoryOrCreate}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: farfence-host
  namespace: farfence
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: farfence-host
rules:
  - {apiGroups: [""], resources: [nodes/status], verbs: [patch]}  # policy.yaml keeps each pod to its own node.
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: farfence-host
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: farfence-host}
subjects:
  - {kind: ServiceAccount, name: farfence-host, namespace: farfence}
