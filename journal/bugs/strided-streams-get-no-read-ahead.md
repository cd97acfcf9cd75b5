# 32 strided streams got no read-ahead

**Found by:** A model, testing 0.4.0.

**How it showed.** A thread read 32 arrays side by side, with a stride of 32 KiB. In some passes every page missed.

**Cause.** A stride needs three earlier faults of its stream, which is 96 for all, and 64 were remembered.

**Fix.** The third is also looked for among the 64 before those. Ten passes missed 4-5%.

**Tried first.** A history of 128 for everything. In the simulator it took two figures just past their bounds, for a loop over twice the cache and for a swinging crowd.

**Test.** `AsManyStridedStreamsAsAreFollowed`, in `tests/cache_sim/read_ahead_test.cpp`.
