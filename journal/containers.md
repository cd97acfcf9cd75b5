# A container is paged by a wrapper around runc

## The problem

Fleets run their services in containers. In 0.6.1 the image needed farfence and its 37 libraries, a new entrypoint, and a seccomp profile edited by hand.

## Where to edit the container

| Option | Verdict |
|---|---|
| An OCI hook, or a CDI device | Not built. Neither can change the seccomp profile or the command |
| A plugin for containerd's NRI | Not built. It serves neither podman nor Docker, and does not see `exec` |
| A webhook that rewrites pods | Not built. It cannot know an image's entrypoint |
| Only `LD_PRELOAD`, with no launcher | A static image would run in local memory with no word, and a musl one stops with relocation errors |
| **A wrapper around runc, and a static launcher** | Every engine can name one |

## Who opens the run

The wrapper runs as root, so a run that it opened would pass every limit. It only parses the options, with `run`'s code, and makes the token. The launcher opens the run, as the container's user and in its cgroup.
So the daemon needed no new rule. `exec` reads the token from the bundle, and contacts no daemon: a probe that failed during a restart would get its pod killed.

## Smaller choices

- **`/dev/farfence`.** A prototype mounted at `/.farfence`, which has to be made in the image's root. `/dev` is a new tmpfs under every engine.
- **The socket's folder is checked.** A daemon of 0.6.1 keeps its records there, and a local cluster its stores and an operator's key. A container's root could read them all.
- **Inits are passed over.** `--init` puts a static program first, which would have been refused.
- **`mbind` and `personality`.** Each rule was taken out in turn under Docker's profile. Without the first the start is refused, and without the second a paged shell cannot start a static program.

## What the scheduler counts

| Option | Verdict |
|---|---|
| A device plugin | Not built. It lists every unit as a device, and needs gRPC |
| The wrapper reads the pod's resources | Not possible: a runtime is not told of them |
| **Extended resources in the node's status, and a policy that ties annotations to them** | No code. A kubelet can clear them when it starts, so a loop offers them every 30 s |

The policy demands `farfence/containers`. Otherwise a sidecar, or a debugger's container, would reserve the same amount again, uncounted.

## The kubelet in a guest

A kubelet changes a machine's settings and cgroups, so it runs only in QEMU. One boot's kernel crashed with garbled flags just after a `cmpxchg16b`, so that guest's processor now lacks the instruction.
On a machine with ten runnable threads for each core, the pod was still reading its 96 MiB back after seven minutes, and the API server then timed out. It was using the processor, and printed no wrong byte. A stall of farfence's own was not ruled out there. Under `ctr`, without the emulator, the same steps passed in 29 s.

Two later runs also waited 800 s in vain, on a machine with four runnable threads for each core. A third sampled the pod meanwhile, and found no stall: it was served 16-27 faults a second, no wait was long, and `explain` put most of the waiting down to a lack of cores.
The emulated guest was 93% busy, nearly all with daemons and Kubernetes. The pod had a CPU weight of 1, but a request for a whole core did not get it done in time either.
