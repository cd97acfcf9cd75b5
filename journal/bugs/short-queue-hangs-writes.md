# A short queue hung all writes

A model found this, testing 0.4.0. The link to one donor had a queue of 48 KiB, and writes stood still for as long as that lasted.

**Cause.** A write of fifteen pages is one burst of 67 KB. The queue dropped its tail, which loses the message, and each repeat was as long.

**Fix.** Each repeat of a page goes in a message half as long as the last, down to one page. A new target starts again at full size.

**Cost.** Repeats take more messages. First sendings keep their size, so such a link still costs most writes a timeout. The donor is named only if repeats are lost too.

**Test.** `test_writes_get_through_a_short_queue`.
