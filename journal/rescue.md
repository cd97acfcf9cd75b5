# Repair while a host is away

Only hosts ordered repairs. With a daemon down, a second donor's death destroyed pages however long after the first it came.
[The manual](../docs/architecture.md#rescue) describes the result, which [was later reworked](rescue-by-progress.md). The options below were reasoned about, not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a donor know who else holds an extent? | The host gives every extent a ticket of its own, and donors ask each other by ticket | A message that names the partner. It must be resent at every move, can be missed when the daemon dies, and needs a new store format to outlast a donor's restart |
| What if two living copies differ? | A rescue merges them | Topping up the host's copies in place. A clone whose grant arrives late holds the parent's newer pages under the child's ticket, and would overwrite the child's |
| How does the host take a rescue back? | As an incomplete copy, where it lies | As a source only. Three full donors, one dead, then have no room for the new copy until the rescue is freed, which needs that copy. Renaming it in a grant loses it if the answer is lost |
| How do rescues yield room? | They leave 1/256 free, and make way once that is used | On a refused grant. Hosts do not ask a donor that they think is full |

A paused daemon wakes with a view in which dead donors are still up and their copies complete. It frees the rescues only [on fresh word](fresh-proof.md).

The cost of comparing digests is some needless rescues: copies also differ in pages that were discarded, or in flight when the daemon died.

## Checks

- Real processes: four donors, a forking program and one at rest, the daemon killed, and two donors destroyed 90 s apart. Of 329,902
  reads none was wrong or lost. Run it with `FARFENCE_LOSSES_APART=90`; by default the second follows as soon as the rescue is over.
- The simulator: 20,000 seeds, of which about 6% destroy two or three donors while a daemon is away, broke no promise.
- One seed showed a flaw in the scenario. It judged a refusal by the copies that donors held, and left out grants on their way.
