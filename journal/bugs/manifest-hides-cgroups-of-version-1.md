# On cgroups of version 1, the manifests' daemon refuses the example pod (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** The pod ended with "the host daemon cannot see whether the reservation fits the program's cgroup". The daemon ran under runc with the manifest's terms, and no kubelet.

**Cause,** confirmed by mounting the machine's cgroups. `hosts.yaml` counts on `privileged` to show them, but on version 1 runc mounts only the container's own.

**Lead.** No fix has been tried. Give the daemon `/sys/fs/cgroup` as a volume.

**Test.** `test_the_manifests_daemon_grants_a_reservation_on_cgroups_of_version_1`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail. It mounts the daemon's cgroup as runc would, and is skipped on version 2.
