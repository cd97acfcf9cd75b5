# A child's reads crawled while only one failure domain was reachable

**Found by:** A model, trying to repeat [child-read-wrong-pages](child-read-wrong-pages.md). No release has the bug.

**How it showed.** With one of two donors paused, a child above its quota fetched about 16 pages a second.

**Cause.** It had as many copies as it may keep, and none could leave. Its loads then wait until 100 ms after the last order, and each load led to an order that dropped a clean page.

**Fix.** Loads do not wait for copies that have nowhere to go. They still need a frame.

**Test.** `SheddingChild.MayLoadWhileItsCopiesHaveNowhereToGo`, in `src/host/paging/fetching/faults_test.cpp`.
