# Congestion raised `PATH_NARROW`

**Found by** a model, which saw it in 0.6.0 on a link that was only full. It was not reproduced on real daemons.

**Cause,** read from the code. A full queue drops large datagrams and passes small ones, which is all that `PathProbes` asked of a narrow path.

**Fix.** A lost probe does not count if a reply has met a queue of 5 ms since it left. So a path that is both narrow and full is named only once its queue is gone. Its messages are still cut small meanwhile.
A link that drops without queueing can still pass for narrow.

**Test.** `ThoseThatAFullQueueDropsDoNotCondemnThePath` in `src/net/path_mtu_test.cpp`.
