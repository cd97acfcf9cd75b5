# A test copied a draft that the daemon was about to rename

**Found by** CI, where `test_a_backup_is_restored_while_programs_run` failed once. Its output was lost.

**Cause.** About twenty tests copy a running host's `identity-dir` just after the fleet has come up. The daemon saves its members 100 ms after it first did, by way of `members.json.new`, and could rename that between the listing and the copy.
Sixty runs of the whole test did not fail. Its first step alone failed 3 times in 400.

We first suspected the daemon's start: its trial of the kernel, or its search for programs. But 16,000 runs of `--check-config`, which has both, passed at a load of 40 to 130.

**Fix.** The copy leaves drafts out.

`donor_test` failed in the same run of CI, for [another cause](donor-counts-cores-without-memory.md).
