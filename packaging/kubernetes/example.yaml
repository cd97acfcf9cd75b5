apiVersion: v1
kind: Pod
metadata:
  name: graph
  annotations:
    farfence/containers: graph
    farfence/name: graph
    farfence/reserve: 16Gi
    farfence/reserve-room: 64Gi
spec:
  runtimeClassName: farfence
  securityContext:
    runAsUser: 1000
    seccompProfile: {type: RuntimeDefault}
  containers:
    - name: graph
      image: localhost/graph-service:local
      resources:
        limits: {memory: 20Gi, farfence/cache: 16Gi, farfence/room: 64Gi}
