# After a restore, allocations freed a running program's copies

**Found** by a model, testing 0.5.0. A host's folders are backed up, donors are rebooted in turn, and the folders are restored. A service that only reads is taken over. Another program calls `mmap`, and the service gets `SIGBUS`.

**Cause.** The count of copies went back, so new grants had the names of the service's repaired copies. Donors refused them, and the host then freed those names.

**Fix.** [The count follows a clock](restored-state-repeats-numbers.md). A host also skips a name that it knows a donor to have, and frees nothing for a grant that was refused over its name. It lists that donor's copies instead.

**Tests.** `ANameThatADonorUsesAlreadyIsNeitherFreedNorGivenAgain`, and those of the counts. The finder's script now passes.
