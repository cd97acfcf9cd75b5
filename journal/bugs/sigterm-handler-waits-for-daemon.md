# A handler that raised `SIGTERM` again waited for the daemon

**Found by** a model, testing the fixes that followed 0.4.0. With the daemon away and a thread in a memory call, a handler's `signal(SIGTERM, SIG_DFL)` never returned. Go's runtime ends so.

**Cause.** [An earlier fix](sigterm-ignored-while-waiting.md) took the mutex for every change to that signal's action.

**Fix.** It is taken only to set a handler where there is none, the one change that could bring a handler into a holder's call.

**Cost.** That change still waits for another thread's memory call, also in a one-shot handler that sets itself again.

**Test.** `test_by_a_handler_that_raises_the_signal_again`.
