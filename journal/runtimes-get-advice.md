# A runtime gets advice, and no options

**Problem.** 0.7.0 gave a JVM or Node [a young generation and a heap](collectors.md#settings) by answering its `getenv`, wherever it saw no option of the user's on that subject. Models that tested it found [five ways](bugs/runtime-settings-change-programs.md) in which that changed or stopped a program.
A setting may be given only if it cannot hide, outrank or conflict with one of the user's, and fits the memory that the run can have.

| Option | Verdict |
|---|---|
| Learn each further route: `--env-file`, snapshots, a second `getenv` | It is a copy of two parsers that change with each release. A worker's `resourceLimits` lie in the program's code, which no parser sees |
| Give only `-Xmn`, or give only to a JVM whose options are all in sight | An agent, the launcher's own `-J` options and a program that embeds a JVM add options later. `-Xmn` is right only in relation to a heap that any of those may set |
| Bound `-Xmx` by the commit limit | Without a limit the bound is the donors' free room, which other runs take after the JVM has started. The limit is also shared by the run's other processes |
| Keep it, but off by default | The same wrong answers for whoever turns it on, who could as well write the one option |
| Print advice from the runtime's own process | It would reach a JVM behind a script. But scripts read that stream, as in `java -version 2>&1 \| head -1`, and telling such a use apart is a guess at options again |
| **Give nothing, and print advice from `farfence run`** | Chosen. The preloaded library loses its parser and its `getenv` |

Those verdicts are by reasoning from the cases. Only the last option was built.

**Cost.**

- A Java service whose user sets nothing is as slow as under 0.6.1: [21-22% of native queries, against 61% with `-Xmn`](collectors.md#settings), on a simulated link. For Node it was 11% against 13%. Those were not measured again.
- In a memory cgroup, a runtime sizes its heap by the cgroup, as it does natively. One that has come to need 0.7.0's larger heap runs out of memory until it is given `-Xmx` or `--max-old-space-size`.
- The advice appears even if it has been followed, until `--runtime-settings off`. It does not appear if only a script names the runtime.
- The benchmarks pass the young generation themselves, to the far twin only, so their figures still compare with 0.7.0's. They no longer get a heap from farfence in a cgroup, which matters only to Node.

`RunSpec::runtimes` keeps its values, since the layout is fixed. Only the launcher reads it.
