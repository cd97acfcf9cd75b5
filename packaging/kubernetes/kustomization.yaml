# Copy this folder, edit this file and farfence.toml, and put cluster.key and operators beside them.
# docs/containers.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [namespace.yaml, runtime-class.yaml, hosts.yaml, donors.yaml, policy.yaml]

images:
  - {name: farfence, newName: localhost/farfence, newTag: local}  # Built from Containerfile.

configMapGenerator:
  - name: farfence
    namespace: farfence
    files: [farfence.toml]
  # What the scheduler may hand out on each host.
  - name: farfence-resources
    namespace: farfence
    literals:
      - CACHE=48Gi  # Less than the cache, so that runs without a reservation have some.
      - ROOM=100Gi  # This host's share of what the donors can promise.

secretGenerator:
  - name: farfence
    namespace: farfence
    files: [cluster.key, operators]
    options: {disableNameSuffixHash: true}  # Daemons reread these files, so no pod need restart.
