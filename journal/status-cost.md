# What a status costs

**Problem.** Each host heard every donor afresh before it gave its status, so that a donor which had just died was not shown with copies. That is 12,000 heartbeats for 300 hosts and 40 donors, at every scrape.

| Option | Verdict |
|---|---|
| Hosts answer from what they last heard | Not built. For 2 s after a death, status would show no single copy, and a script might stop the next donor |
| Ask the donors first, and tell the hosts | Not built. A silent donor's timeout would come before a silent host's |
| Each host hears the eight donors that it heard longest ago. The command asks a host again about a donor that it finds silent, restarted or draining, if the host does not know | Chosen. A fleet of up to eight is as before, and a host that is cut off still finds that out |

A status now costs eight heartbeats a host. A cut path or a damaged page may show only after the next routine heartbeat. `drain`, `ok-to-stop`, `forget`, `resize` and `at-risk` still have every donor heard.
The command also searched each host's list once for each donor, and now reads it once.

**What is left.** With 100 real hosts and 40 donors on ten cores, nine commands took 0.26-0.39 s before and 0.23-0.32 after. So the heartbeats were little of the wait.
The replies still have a row for each host and donor together, and `--json` prints 3 MB there. Hosts could leave out the rows that show nothing wrong.

**Since then.** The sample [let status count a dropped page](bugs/status-counts-a-dropped-page.md). Only commands that say nothing of copies still use it.
