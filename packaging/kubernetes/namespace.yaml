apiVersion: v1
kind: Namespace
metadata:
  name: farfence
  labels:
    pod-security.kubernetes.io/enforce: privileged
