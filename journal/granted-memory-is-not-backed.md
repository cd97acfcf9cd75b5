# Granted memory is not backed (open)

**Found** [earlier](full-tmpfs.md), and shown again by a model that tested 0.4.0. Another program fills the tmpfs of every donor that has room. Writes to memory that was already granted then wait, and status shows `HOST_BLOCKED`.
Nothing is lost, and they go on once there is room. In a cgroup that the other program shares, the kernel may kill the donor instead.

**Cause.** A grant is a claim that only other donors respect. Memory is taken at the first write.

**Not fixed, and no fix was built.** The only cure is to take the memory at the grant, with `fallocate`. Every committed extent and every clone would then cost 4 MiB on two donors, written or not,
and a `fork` of 120 GiB would wait for 240 GiB of it. A tmpfs and a cgroup of the donor's own avoid the bug.

**Test.** `test_granted_memory_can_be_written_after_another_program_has_filled_the_tmpfs` in `tests/faults/test_repair_room.py` is expected to fail. The form with a cgroup has no test.
