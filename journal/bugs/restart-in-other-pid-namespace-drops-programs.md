# A start in another pid namespace dropped every program

**Found** by a model, testing 0.4.0. The daemon "took over 0 processes", deleted their page tables, and had their pages freed.

**Cause.** Records name a thread by its number, and no thread under that number passed for an ended one.

**Fix.** The state notes its pid namespace. A daemon in another is refused while there are records, unless it can see into that namespace
and finds no program. With an empty state and no such view, it becomes a new host.

**Cost.** A daemon whose container is restarted with a new pid namespace cannot prove that the old programs have ended. It needs its
`state-dir` removed, if that survived, and then the old identity forgotten. A container that shares the machine's pid namespace needs
neither.

**Tests.** `test_a_start_from_which_the_programs_cannot_be_seen` in `tests/faults/hosts/test_identity.py`.
