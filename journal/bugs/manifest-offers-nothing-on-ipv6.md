# On IPv6, hosts offer no resources to Kubernetes (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** The script of the container `resources` got "URL using bad/illegal format" from curl at each try. It ran with a kubelet's variables, and no Kubernetes.

**Cause,** confirmed. `hosts.yaml` puts `KUBERNETES_SERVICE_HOST` in a URL without brackets.

**Lead.** No fix has been tried. Add them if it has a colon.

**Test.** `test_the_manifest_offers_resources_to_a_server_on_ipv6`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail. A script stands for curl.
