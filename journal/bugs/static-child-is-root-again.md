# A static program's child was root again after `seteuid` (partly open: its fix refuses too much)

**Found by** a model that tested 0.6.0.

**How it showed.** On Linux 6.12, in a run of root without `CAP_SYS_ADMIN`, a static program lowered its effective ids and called `exec`. The new program could write to root's files.

**Cause.** The filter needs `no_new_privs` there, under which that kernel resets the effective ids at `exec`. A static program's `exec` is not seen.

**Fix.** Before such a run starts a static program, it adds a filter. That gives `EPERM` for an effective id which is neither the program's first one nor set as the real id in the same call. Linux 6.18 keeps the ids, and gets no such filter.

To refuse the `exec` would stop `ldconfig` in every container. To search the file for those calls would miss its own static children.

**Cost.** A filter has no memory, so `seteuid(u)` fails even after `setuid(u)`. That remains open. A program that ignores the error stays root, and one that gets a greater real id by a call that leaves the effective one alone is not refused.
With the library alone the reset is still only documented, since such a program may call `seteuid` and never `exec`.

**Test.** `test_one_cannot_lower_an_id_that_exec_might_raise_again`, of which one case is expected to fail, and `test_its_child_is_never_root_again`, on both kernels in QEMU. Both are in `tests/programs/behaviour/test_static_children.py`.
