# One rule for the supervisor

**Problem.** Models found seven ways in which 0.7.0's supervisor left a host with no daemon, mostly while it looked healthy. It reacted to each event, and never asked whether somebody served.

**Choice.** If no daemon serves within a bounded time, it starts another. If it cannot, it says why and ends with 1. `Supervision` decides, and reaches processes only through `Family`, so a test drives it through 1,000 seeded sequences of faults in a tenth of a second.

| A child that | Has | Then |
|---|---|---|
| Is stopped, and is not the daemon | 1 s | It is replaced |
| Makes its checks | 20 s | It is replaced |
| Is ready, while the turn is free | 1.4 s with a core | It is replaced |
| Holds the turn, and is silent | 1.4 s with a core | It is killed |
| Holds the turn, and has not finished its start | 90 s | It is killed |
| Was killed, and still holds the turn | 1 s | The turn is taken from it |

With no daemon, five refusals end the supervisor, and so do three deaths over more than 10 s. These numbers were chosen, and not measured. The worst case is three starts that never finish, which takes about five minutes.

| Option | Outcome |
|---|---|
| Feed the watchdog only once a start has finished | Not built. A large takeover serves faults long before that, and has taken 27 s beside busy services. systemd would kill it at 30 s, and the next too |
| End at the first refusal, as before | Dropped. The next child may have other settings, or another file |
| Start children only from the installed file | Dropped. After a bad upgrade the second death ended the host. They now alternate with the file of the last daemon that served, by a descriptor |
| The same for a release whose folder is deleted | It does not work, since the command needs `libfarfence.so`. Status shows it, and the supervisor ends with the daemon |
| Tell a child that it is for a reload | Not built. It says instead whether it had to fall back, which needs nothing of a supervisor of 0.7.0 |
| A pipe or a pidfd in place of the mutex | Not built. Both fire only once the daemon's memory has been freed, which took up to 2 s |

**Other releases.** A supervisor outlasts reloads, so a host has these fixes only after a restart. Either release's supervisor was run with the other's daemons, through three reloads and six kills each.
Under a supervisor of 0.7.0, a reload with a spoilt file replaces the daemon and keeps its settings.

**Tests that changed.** `test_stuck_processes.py` and `test_long_waits.py` run with a successor again. In the first, the successor takes over from the stuck daemon, where the test used to start one.
The second freezes threads that the supervisor rightly takes for a hang, so it pauses the supervisor for that time. A slow first start, which once caused a takeover in `test_warming.py`, now has two tests.
