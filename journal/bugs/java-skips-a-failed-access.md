# Java went on past a lost page or a refused write

**Found by** a model that tested 0.6.0.

**How it showed.** After two donors lost their stores, a service on OpenJDK 17 answered with wrong sums. Under `--commit touch` on a full fleet, another saved a zero in place of what it had written, and confirmed it.

**Cause.** HotSpot takes `SIGBUS` in an unsafe access for a truncated file. It resumes after the instruction, and throws only later, if ever.

**Fix.** A handler that returns to anything but the same access [ends the program](../failed-accesses.md), with the reason. That page has the cost.

**Tests.** `tests/programs/behaviour/test_failed_accesses.py`.
