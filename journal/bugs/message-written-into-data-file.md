# Our messages landed in the program's data file

**Found by** a model, testing 0.4.0. A program started with `2>&-` opened its data file as descriptor 2, and the notice of a refused allocation went into it.
Another notice killed a program by `SIGPIPE`.

**Cause.** Messages went to whatever descriptor 2 was by then, and only one kind looked at the pipe first.

**Fix.** The library notes the device, number and birth time of standard error when it is loaded, and one function writes only while they are the same.
It waits a second at most for a full pipe, and takes back a `SIGPIPE` or `SIGXFSZ` that it raised. The test showed that looking first is not enough:
a socket whose reader has shut down seems ready.

The refusal of an `exec` goes to the standard error that the new program would have had, so that a shell's redirection works.

**Cost.** A program that moves its standard error by itself, as a daemon does, gets no more messages. Nothing tells that from an accident, short of diverting `dup2`.
The host's log still has the refusals.

**Tests.** `tests/system/test_messages.py`.
