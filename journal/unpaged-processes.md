# The host daemon looks for large processes that are not paged

## The problem

`farfence run` refuses a static program, but not a shell that starts one. Such a service used 469 MiB past its `--limit` with status OK, and `explain` told it to set a limit.

## Who notices

| Option | Verdict |
|---|---|
| Refuse the `exec` | No. Scripts start small static tools all the time |
| The preload library speaks at each such `exec` | Not built. It cannot know which will grow, so it would be noise. Nor does it see what a static program starts |
| Status searches every process's environment, as `top` does | Not built. That takes each process's memory lock, at every scrape |
| **The daemon reads each process's `statm` every 2 s** | That takes no lock. Only a process with 64 MiB at two looks in a row is examined further, and only once |

The second look keeps a child of `fork` from being named before it is adopted. A host with no run reads nothing.

## Who speaks on standard error

No code of farfence's runs in such a process, so the daemon borrows its descriptor 2. That may have become a data file, so the launcher says which file the run began with, and the run's record keeps that.
The daemon is root, so it writes only to a pipe, a terminal, a Unix socket, or a file on a real file system, and the only words that the program chooses are its name.
