apiVersion: node.k8s.io/v1
kind: RuntimeClass
metadata:
  name: farfence
handler: farfence  # See containerd.toml.
scheduling:
  nodeSelector:
    farfence/host: "true"
