# A container with the machine's `/dev` leaves files there, or cannot start (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** With `-v /dev:/dev`, the folder `farfence` and its mount points stayed behind. With `ro`, runc could not make them.

**Cause,** by reading. `src/container/places.h` assumes that `/dev` is a new tmpfs, and `add_paging` mounts below it without looking.

**Lead.** No fix has been tried. Use another place in that case.

**Test.** `test_a_container_can_have_the_machines_dev`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail. A folder with one device stands for `/dev`.
