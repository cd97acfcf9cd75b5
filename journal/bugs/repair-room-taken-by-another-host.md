# Another host took the room that a repair needed

**Found** by the simulator, and shown on the real programs by a model that tested 0.4.0. Two of three donors rebooted while a host was paused. A second host was granted the emptied room, and the first could never repair.
The same happened when a dead donor was forgotten before its repair had ended.

**Cause.** Hosts admitted memory by the copies that donors held, and lost copies appear in no donor's load.

**Fix.** A heartbeat says how many extents its host has, and each donor answers with the sum for the other hosts. For ten minutes after it has seen a store go, a host admits memory, or a fork,
only if all those extents fit under the ceiling at two copies each.

Remembering the lost donor's last load was the first idea. But an idle host's figure is up to 6 s old, and it cannot tell when the others have repaired.

**Cost.** In those ten minutes a nearly full fleet can refuse memory that another host freed in the last seconds. That is why the sum is not always used.

**Left.** A host that boots after the loss has not seen it. A donor that has restarted knows nothing of a host that is still paused.

**Test.** `test_a_paused_host_finds_its_room_for_repair_untaken` in `tests/faults/repair/test_room_for_repair.py`.
