# Five of the host's types were defined twice

**Found by:** A model, while it fixed the admission of runs.

**How it showed.** Including two headers together did not compile. `Run`, `Runs`, `Member`, `Claim` and `Move` each had two definitions in one namespace. In 0.4.0 two libraries both defined `Runs::~Runs()`, for different classes, and the linker kept one. No failure was traced to it.

**Cause.** The cache and the daemon were written apart, and no file saw both.

**Fix.** One of each pair was renamed.

**Test.** `test_no_type_is_defined_in_two_headers`, in `tests/system/test_sources.py`.
