# A divided reservation moves before it is used (open)

**Found by:** a model, tracing why the test of [restarts](restart-empties-divided-reservation.md) failed once in about twenty runs on a loaded machine.

**How it shows.** Three workers divided 48 MiB. Before any restart they had 46.7 MiB mapped, and stayed so.

**Cause.** The run keeps all its frames, but they go to a worker by its demand, which runs ahead of its use. If it then sleeps, its siblings have given up pages for frames that stay empty.
That test took its first sample while they were still doing so, and now waits until they have finished.

**Weighed, and not built.** With floors by what each holds, an idle worker never yields to a larger busy one. Cutting siblings only as the newcomer fills its frames moves a few hundred pages a tick.

**Test,** expected to fail: `test_so_have_a_few_whose_needs_have_just_changed`, in `tests/faults/test_kept_reservations.py`.
