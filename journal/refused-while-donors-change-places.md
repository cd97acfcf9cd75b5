# Memory was refused while two empty donors took the place of two dead ones (open)

**Found by:** A model, when an earlier test began to fail in about one run of four.

**How it shows.** Two donors that hold 244 MiB are killed, and two empty ones of 512 MiB start. A new program's 64 MiB is then sometimes refused for lack of room. Nothing is lost.

**Cause.** Not traced. Since the test last passed steadily, donors have begun to [take memory at the grant](granted-memory-is-not-backed.md), and the ceiling and an allocation's patience have changed.

**Test,** expected to fail now and then: `test_a_parent_on_two_full_donors_forks_and_leaves_room_for_repair`, in `tests/faults/test_forks.py`.
