# A child's inherited pages are write-protected

A child could copy every dirty page that it inherited, unseen. Making `fork` wait bounded that at one heap, and [stalled services](bugs/second-fork-stalls-a-service.md) whose children copied nothing.

Now the daemon protects those pages before the child runs. While the cache has no frames for them all, it counts the pages that the child writes or loads. Beyond 1 MiB, those leave first, [in turns](bugs/busy-child-never-gives-up-inheritance.md) with the shared ones.
Beyond 2 MiB a further copy or load waits. A shared page is copied as it leaves, so only 2 MiB of them are in the outbox at a time.

- A new daemon tells clean pages by their protection, which is why this was first rejected. The channel's `guarded` bits now mark the exceptions. `unprotected` would not do, since it is cleared before an order is issued.
- Copies leave first so that a write waits for a few pages, and not for the whole inheritance. After half a second it goes ahead anyway.
- A child's own frames add to those bounds only once it has no pages left to give up. When they always did, a Python pool with a limit of 128 MiB held 182: the parent gave up frames for pages that the workers still shared.
- A child that inherits under 4 MiB is not protected, so shells pay nothing.
- Exempting children that seem idle was weighed. A pool's workers are idle until they all write at once.
- The parent is not protected, since a service with a reservation must not wait for its child's write-backs.

**Cost.** A child's first write to each inherited page goes through the daemon, and waits while that is away. A child that its run cannot afford rewrites its heap at the link's pace.
