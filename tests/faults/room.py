"""Judges from a record whether the donors lacked room for a fork, by the rules in docs/architecture.md.

A sample lists each donor's `domain`, its `capacity` and the `copies` of each family of processes, in extents, and
whether it is `draining` or the test has `hindered` it. No daemon is asked: Rig.watch_room reads the stores.
"""

import collections

# A host does without a donor that has been silent this long.
GRACE = 3
# A donor that returns is asked afresh before any refusal, but its process must first start.
RETURN_SECONDS = 1
BATCH_SHARE = 0.9


def by_domain(donors, measure):
    domains = collections.defaultdict(list)
    for donor in donors:
        domains[donor["domain"]].append(measure(donor))
    return sorted(domains.values(), key=sum, reverse=True)


def absorbable_fill(donors):
    """The highest fill at which the others can absorb any one, even if all its partners lie in one domain."""
    domains = by_domain(donors, lambda donor: donor["capacity"])
    total = sum(map(sum, domains))
    if len(domains) < 2:
        return 1
    if len(domains) == len(donors) == 3:
        return domains[2][0] / min(total / 2, total - domains[0][0])
    pools = [total - sum(domains[index == 0]) for index in range(len(domains))]
    return min([1 - max(own) / pool for own, pool in zip(domains, pools) if pool > max(own)], default=1)


def staying(donors):
    return [donor for donor in donors if not donor["draining"]]


def safe_fill(donors, present):
    """A donor that is down or draining may leave or return."""
    return min(map(absorbable_fill, (donors, present, staying(donors), staying(present))))


def as_counted(donors, present):
    """Both lists, with the largest donors cut down to a lesser one's size if the fleet then admits clearly more."""
    def admitted(fleet):
        domains = list(map(sum, by_domain(staying(fleet[1]), lambda donor: donor["capacity"])))
        return min(sum(domains) / 2, sum(domains[1:])) * safe_fill(*fleet)

    best = donors, present
    for size in sorted({donor["capacity"] for donor in donors}, reverse=True)[1:5]:
        cut = [[{**donor, "capacity": min(donor["capacity"], size)} for donor in each] for each in (donors, present)]
        best = cut if admitted(cut) > 1.01 * admitted(best) else best
    return best


def ceiling(donors, present):
    """If some are over the safe fill, the rest stay below it."""
    fill = safe_fill(donors, present)

    def stays_within(level):
        def excess(donor):
            return max(sum(donor["copies"].values()), level * donor["capacity"]) - fill * donor["capacity"]

        excesses = list(map(sum, by_domain(staying(present), excess)))
        return all(sum(excesses) <= own for own in [0, *excesses])

    return next(filter(stays_within, (fill * step / 1000 for step in range(1000, 0, -1))), 0)


def extents_that_fit(donors, present, family, batch):
    """The largest parent that could fork, were its own copies placed at best. A clone lies beside its original."""
    donors, present = as_counted(donors, present)
    level = ceiling(donors, present) * (BATCH_SHARE if batch else 1)

    def pairs(donor):
        others = sum(count for owner, count in donor["copies"].items() if owner != family)
        return max(0, int(level * donor["capacity"]) - others) // 2

    domains = list(map(sum, by_domain(staying(present), pairs)))
    return min(sum(domains) // 2, sum(domains[1:]))


def with_presence(samples):
    """Adds to each sample the donors that are `present`: all but those hindered for longer than the grace."""
    since, last = {}, collections.defaultdict(lambda: -float("inf"))
    for sample in samples:
        now, present = sample["time"], []
        for name, donor in sample["donors"].items():
            if donor["hindered"]:
                since[name] = since[name] if now - last[name] <= RETURN_SECONDS else now
                last[name] = now
            if now - last[name] > RETURN_SECONDS or now - since[name] < GRACE:
                present.append(donor)
        yield {**sample, "present": present}


def around(samples, began, ended):
    """Those of that time, with the one before and the one after."""
    first = max(0, sum(sample["time"] < began for sample in samples) - 1)
    return samples[first:sum(sample["time"] <= ended for sample in samples) + 1]


class Room:
    def __init__(self, samples, statuses):
        self._samples = list(with_presence(samples))
        self._partitions = [{**partition, "time": status["time"]} for status in statuses
                            for host in status["hosts"] for partition in host.get("partitions", [])]

    def was_lacking(self, terms, began, ended):
        """For a fork of the recorder with those terms, at some time while it was being tried."""
        parent = around([entry for entry in self._partitions if entry["pid"] == terms.get("pid")], began, ended)
        extents = max((entry["committed_bytes"] >> 22 for entry in parent), default=0)
        return extents > 0 and any(
            extents_that_fit(list(sample["donors"].values()), sample["present"], terms["family"],
                             batch=parent[0]["class"] == "batch") < extents
            for sample in around(self._samples, began, ended))
