# Python said at every array that its number of copies had been replaced

**Found by** a model, in the fix that names replaced options.

**How it showed.** After `farfence.attach(copies=3)`, each `zeros` printed a line that read as if the third copy had been refused.

**Cause.** `zeros` calls `attach()`, whose default was two copies. The library took that for a wish.

**Fix.** The default is `None`, which asks for nothing.

**Test.** `test_arrays_ask_for_no_options_of_their_own` in `tests/system/test_python.py`.
