# Near `vm.max_map_count`, a refused `mremap` can unmap its destination (open)

**Found by** a model, reading its fix of [refused moves](refused-mremap-destroys-its-destination.md). Another confirmed it.

**How it shows.** A process is a few mappings below the limit. It moves a local mapping over the middle of locked far memory. The call fails, and the destination is unmapped. By reading, the program is stopped instead if the source had to move first.

Without the lock it did not show on Linux 7.3, even with `MREMAP_DONTUNMAP`: every refusal came in time. Linux 6.12 was not tried.

**Cause.** The kernel is asked first, but giving up the far pages then splits their mapping, so it refuses the last move.

**Why it is open.** Saving the destination first would copy every range that a mapping is moved over. That was not tried.

**Test.** `RefusedMremap.AtTheLimitOnMappingsKeepsTheDestination`, an expected failure.
