# A restored host's writes were acknowledged and dropped

**Found** by a model. A host booted with an `identity-dir` exactly one boot old, and a service allocated at once. Its reads then waited for
ever.

**Cause.** The restored count repeated the last boot's, so donors kept that boot's copies. A grant of an id that existed was accepted, and
writes with lower versions than the old pages' were ignored.

**Fix.** Boots are [random](../host-identity.md), so the old copies go before the host is let in. A donor also refuses to grant an id that it
holds under another ticket.

**Cost.** None.

**Tests.** `test_a_machine_boots_from_a_backup`, with one start, in `tests/faults/hosts/test_identity.py`.
