# A donor that was only late was said to be losing writes

**Found** by a model, which looked into why donors of an overloaded fleet of mixed versions were called lossy and sound by turns.

**How it showed.** One donor of six answered 200 ms late, and lost nothing. The host called it late, and then "losing writes" three times in 18 s. Writes went around it each time, so its copies had to be made again.

The versions were not the cause. With three donors and one host each of 0.6.0 and of the new code, 30 s of random writes got nobody blamed. With a fork every few seconds, donors were called late five times, as [they can be](snapshot-gets-donors-blamed.md) if either end is of 0.6.0, and none lossy. Each was run once.

**Cause.** A write counted as lost if it had left before a trial was *answered*, and had timed out three times. Behind a queue of 100-250 ms, most writes that leave just after a trial are like that. A longer queue makes the trial miss its first round, so it hid the mistake.

**Fix.** The write must have left before the trial began.

**Cost.** Such a donor is now borne like any other with a queue, so writes wait for it instead of going around it.

**Test.** `ADonorThatIsBehindWithItsWritesIsNotSaidToLoseThem` in `src/host/fleet/fleet_test.cpp`, in simulated time.
