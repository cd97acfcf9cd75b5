# The fleet's members, on disk

## The problem

Status knew only what its seeds led to, and a rebooted seed knew nobody. Cut off with one rebooted host, it [vouched for two copies](bugs/cut-off-rack-says-nothing-is-single.md) of pages that it had never heard of.
Donors kept up to 120 addresses in their stores, but a reboot is just when a store goes.

## Options

| Option | Outcome |
|---|---|
| Give null for any fleet with one domain | Tried earlier. A fleet that really has one never showed 0 |
| The operator's machine remembers | Not built. Another machine, or a new exporter, would know nothing |
| Nodes pass a table round | Left for when placement needs one. It changes the wire, and status does not need it |
| Each node saves whom it has heard, and commands merge the lists | Chosen |

## Details that mattered

- **An entry is named by role and address.** A host's identity changes at each boot, so that would leave a ghost behind each reboot. Names do not do either, since all machines may be called `localhost`. An identity that turns up at another address retires its old entry.
- **Stale files.** A node that is away during `forget` would bring the member back at every reboot. So the entry stays, marked, with a higher version. No clock is involved.
  A file from another fleet is told by the fingerprints of the cluster keys, which follow a rotation.
- **A bad disk stops nothing.** One thread writes the file, by draft and rename, and tries again every second. Status warns if a donor's is not saved.
- **A host calls remembered donors only while none is up,** and counts one only once it answers. A stale entry would otherwise hold up every proof of loss.
- **JSON,** so that entries can gain fields. Those that a release does not know are skipped.

## What stays a guess

A seed cannot know a host that joined while it was away. So a zero still needs answers from two failure domains, or from every known donor, of which one has listened for 10 s.
At first one such donor sufficed. A second reader saw that a seed which came back cut off, beside one idle host that it did know, then still gave a total of 0. A seed that has lost its disk as well is no different from a new fleet.
