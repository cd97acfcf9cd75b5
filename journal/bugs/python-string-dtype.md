# `farfence.zeros(3, str)` dropped what was stored in it

**Found by** a model, testing 0.4.0. The array's type was `<U0`, so every string read back empty.

**Cause.** `numpy.zeros` gives such a type a length of one, and an `ndarray` on a buffer does not.

**Fix.** For a type of no size, the module takes the type that `numpy.zeros` gives. It costs nothing.

**Test.** `test_a_string_type_without_a_length_gets_numpys`.
