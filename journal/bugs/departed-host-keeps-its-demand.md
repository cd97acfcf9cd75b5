# Room was kept for a job that had ended

**Found** by a model, testing the room for repair. A host stopped 0.3 s after its job. After a donor's reboot, empty donors granted another host 24 MiB of 248.

**Cause.** Donors remember each host's count of extents from its last heartbeat. Frees went out at once, but heartbeats only every 2 s.

**Fix.** A host whose count has fallen by more than an eighth tells each donor within 100 ms.

**Cost.** Up to ten heartbeats a second to each donor while a host's memory keeps shrinking.

**Left** (not tried). A host that stops within those 100 ms, or is cut off from a donor, still leaves an old count there.

**Test.** `test_no_room_is_kept_for_a_host_that_stopped_just_after_its_job` in `tests/faults/repair/test_room_for_repair.py`.
Its first forms passed without the fix. The rig keeps asking for the status, which prompts heartbeats.
