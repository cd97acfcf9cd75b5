# A library program could reload itself only 71 times

**Found by** a model, testing 0.4.0. At the 72nd `exec`, `farfence_attach` could not install its filter.

**Cause.** A variable recorded that the filter was there. `exec` resets variables and keeps filters, so they piled up to Linux's limit.

**Fix.** The evictor [asks the filter](saved-environment-has-no-filter.md), and the variable is gone. It costs two system calls at each attach.

**Test.** `test_a_library_program_that_reloads_itself_adds_no_filter`.
