# A trap wrote into the memory of Go without cgo

**Found by** a model, by reading.

**How it showed.** A thread pointed `%fs` at data of its own, as Go does when it links libc without cgo, and made an inline call. Bytes just below that address became zeros.

**Cause.** The handler keeps a few thread-locals, which lie at fixed distances from `%fs`.

**Fix.** It uses them only if `%fs` leads to glibc's thread descriptor, which holds its own address twice. Other threads share substitutes. Switching `%fs` for the call would break Go's own handlers, which may run meanwhile.

**Test.** `test_an_inline_call_is_as_in_linux[fs]`, where a C++ program stands for Go.
