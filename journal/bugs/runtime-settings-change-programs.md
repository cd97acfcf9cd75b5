# The settings for Java and Node changed or stopped programs

**Found by** models that tested 0.7.0, where the settings were new. Each case took only a service, or a memory cgroup.

| How it showed | Cause |
|---|---|
| Node silently lost every option in the `NODE_OPTIONS` of its `--env-file`, even `--permission` | It takes the file's value only if `getenv` has none, and farfence had answered |
| Node 20 refused its own startup snapshot, and a worker's `resourceLimits` were overridden | V8's flags had changed |
| In a cgroup, a JVM that needs 300 MiB aborted | It was given a heap of 30 GiB, whatever its commit limit and the donors' room, and grew instead of collecting |
| Zulu 8 was said to get settings, and did not | It asks twice, and only the first answer had them |
| Beside a tracing agent, Node lacked the announced settings, or passed them to every child | The agent asked first |

**Fix.** [No option is given](../runtimes-get-advice.md), and `farfence run` prints what to set. That entry has the cost.

**Tests.** `tests/system/test_runtime_settings.py` compares a service in a cgroup with a native run, over fourteen ways of taking options, of which 0.7.0 fails eleven. It also loads a snapshot.
