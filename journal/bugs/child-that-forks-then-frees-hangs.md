# A child that forked and then freed memory hung

**Found by:** A model, testing [guarded pages](../guarded-pages.md). No release has the bug.

**How it showed.** A worker forked a helper, and freed 40 MiB that it had inherited. One worker in ten never returned.

**Cause.** Just after a fork the kernel refuses to lift protection, so the evictor faulted on the pages that it was to move. The discard held those faults, and waited for the evictor.

**Fix.** A protection fault on a page that is being moved is served before any rule that holds faults. Holds had their own exception for this, which is gone.

**Test.** `LoneProcess.ServesTheEvictorsFaultWhileADiscardWaitsForItsOrder`, in `src/host/paging/fetching/faults_test.cpp`.
