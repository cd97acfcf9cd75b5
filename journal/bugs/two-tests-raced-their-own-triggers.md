# Two fault tests depended on what came first

**Found by** a model, in one full run of the tests.

`test_it_does_not_wait_for_a_stopped_neighbour` demands that a pinner be killed. Since a host with memory to spare displaces stopped runs, the pinner may get its room first. On busy cores it did in about a quarter of 72 runs.
We first accepted either end, but a second reader showed that the old bug would then pass. The daemon is now shown no spare memory, and the demand is as it was.

`test_stuck_processes_hold_up_no_fork_command_or_restart` waited in vain for the daemon to get stuck, which takes a write to a resident page that is protected. The cause is not confirmed: we guessed that such pages leave while the program idles, but 40 s more of that did not repeat it.
The program now sends its changes out beforehand, and reads each page just before it writes it.
