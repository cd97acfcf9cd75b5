#!/usr/bin/python3
"""Sums up what main_job.py printed on each node, as lines of JSON. Fails if a read was wrong or a program failed.

Each file has its node's name, and may be compressed with xz. Three figures together are the median, the 90th percentile
and the greatest. Shares are in cores, or in threads that wait.
"""

import argparse
import collections
import datetime
import itertools
import json
import lzma
import math
import re
import statistics
import sys
from pathlib import Path

import numpy as np
from main_job import FAULT_AFTER, FIGURES, LEAST_BYTES, MiB

VERDICT = re.compile(r"\[(.*?)\] \[info\] donor (\S+) is (\D+)")


def spread(values):
    values = list(values)
    return values and np.percentile(values, [50, 90, 100], method="higher").round(2).tolist()


def growth(samples, start, end):
    """How quickly each running total grew between two moments. A restart may have set it back."""
    times = [sample["time"] for sample in samples]
    rates = {}
    for name in set().union(*samples) - {"time"}:
        steps = np.diff([sample.get(name, 0) for sample in samples], prepend=0).clip(0)
        rates[name] = float(np.diff(np.interp([start, end], times, steps.cumsum()))[0]) / (end - start)
    return rates


def mean(rates):
    rates = list(rates)
    names = sorted(set().union(*rates))
    return {name: round(statistics.mean(rate.get(name, 0) for rate in rates), 3) for name in names}


class Run:
    def __init__(self, nodes):
        self.hosts, self.donors, watchers = ({name: node for name, node in nodes.items() if node["role"] == role}
                                             for role in ("host", "donor", "watch"))
        (self.watcher,) = watchers.values()
        self.phases, self.polls = self.watcher["phases"], self.watcher["polls"]
        self.death = self.phases.get("death", [math.inf])[0] + FAULT_AFTER
        self.links = [host["links"] for host in self.hosts.values() if host["links"]]
        self.false_alarms = [alarm for host in self.hosts.values() for alarm in self.false_alarms_in(host["log"])]

    def false_alarms_in(self, log):
        """When the host said what of which donor, unless that had died or said that it stops."""
        stopping = set()
        for stamp, donor, word in (found.groups() for found in map(VERDICT.match, log) if found):
            moment = datetime.datetime.fromisoformat(stamp + "Z").timestamp()
            if word == "stopping":
                stopping.add(donor)
            elif word == "up":
                stopping.discard(donor)
            elif word != "sound" and donor not in stopping and not self.is_dead(donor, moment):
                yield moment, donor, word.strip()

    def is_dead(self, donor, moment):
        return moment > self.death and self.donors.get(donor, {}).get("dies")

    def reports(self, kind, name):
        """What status said of one node, in the form of samples."""
        def flat(report):
            return {f"{key}.{part}".strip("."): total for key, value in report.items()
                    for part, total in (value.items() if isinstance(value, dict) else [("", value)])
                    if key not in ("single_copy_bytes", "donors_up", "committed_bytes", "link_bytes_per_second")}

        return [{"time": poll["time"], **flat(poll[kind][name])} for poll in self.polls if name in poll[kind]]

    def shares(self, kind, spans):
        """Of some nodes, each between its own two moments."""
        return mean(growth(getattr(self, kind)[name]["samples"], *span) | growth(self.reports(kind, name), *span)
                    for name, span in spans.items())

    def requests(self, spans):
        """Of the busy services' seconds, and the longest access of any service, in milliseconds."""
        seconds = [dict(zip(FIGURES, second)) for name, (start, end) in spans.items()
                   for second in self.hosts[name]["seconds"] if start + 1 <= second[0] <= end]
        return seconds and {
            "hit_percent": round(100 - 100 * sum(each["misses"] for each in seconds)
                                 / sum(each["accesses"] for each in seconds), 1),
            **{figure: spread(each[f"{figure}_us"] / 1e3 for each in seconds)
               for figure in ("access_p99", "miss_p99", "query_p99")},
            "longest": spread(max((micros for second, micros in self.hosts[name]["longest_us"].items()
                                   if start <= int(second) <= end), default=0) / 1e3
                              for name, (start, end) in spans.items())}

    def work(self, phase):
        """How long the hosts took over it, and what they did up to the 90% mark."""
        spans = {name: host["spans"][phase] for name, host in self.hosts.items() if phase in host["spans"]}
        took = {name: (end or math.inf) - start for name, (start, end) in spans.items()}
        seconds, last_tenth = spread(took.values()), sorted(took, key=took.get)[-len(took) // 10:]
        spans = {name: (start, min(start + min(took[name], seconds[1]), self.phases["check"][1]))
                 for name, (start, _) in spans.items()}
        least = self.links and max(size / statistics.mean(link[way] for link in self.links)
                                   for way, size in LEAST_BYTES[phase].items())
        return spans, {"began": len(took), "finished": sum(map(math.isfinite, took.values())), "least_seconds": least,
                       "seconds": seconds,
                       "last_tenth": self.shares("hosts", {name: spans[name] for name in last_tenth})}

    def calm(self, start, end):
        """What the hosts and the commands made of the fleet meanwhile."""
        polls, statuses, consents = ([look for look in self.watcher[name] if start <= look["time"] < end]
                                     for name in ("polls", "status", "ok-to-stop"))
        alarms = [(donor, word) for moment, donor, word in self.false_alarms if start <= moment < end]
        return {"false_alarms": collections.Counter(word for _, word in alarms),
                "most_blamed": collections.Counter(donor for donor, _ in alarms).most_common(8),
                "single_copy_mib": spread(sum(host["single_copy_bytes"] for host in poll["hosts"].values()) / MiB
                                          for poll in polls),
                "link_mbit": spread(host.get("link_bytes_per_second", 0) / 125e3 for poll in polls
                                    for host in poll["hosts"].values()),
                "polls": len(polls), "fewest_hosts": min((len(poll["hosts"]) for poll in polls), default=None),
                "problems": collections.Counter(code for poll in polls for code in dict(poll["problems"])),
                "status_seconds": spread(look["took"] for look in statuses),
                "ok_to_stop": [look["status"] == 0 for look in consents]}

    def phase(self, phase):
        start, end = self.phases[phase]
        spans, work = self.work(phase) if phase in LEAST_BYTES else (dict.fromkeys(self.hosts, (start, end)), {})
        usual = start, start + statistics.median([last - first for first, last in spans.values()] or [end - start])
        return {"phase": phase, **work, **self.calm(start, end), "requests": self.requests(spans),
                "hosts": self.shares("hosts", spans),
                "donors": self.shares("donors", {name: usual for name in self.donors if not self.is_dead(name, end)})}

    def repair(self):
        """When each host that lost a copy was first seen with no single one again, which may be never."""
        times = {}
        polls = [poll for poll in self.polls if poll["time"] > self.death]
        for poll, following in itertools.pairwise([*polls, {"time": math.inf}]):
            for name, host in poll["hosts"].items():
                if host["single_copy_bytes"] and times.get(name, poll["time"]) == poll["time"]:
                    times[name] = following["time"]
        before = [poll for poll in self.polls if poll["time"] + poll["took"] < self.death][-1]
        return {"phase": "repair", "hosts": len(times), "seconds": spread(each - self.death for each in times.values()),
                "dead_bytes": sum(donor["committed_bytes"] for name, donor in before["donors"].items()
                                  if self.is_dead(name, math.inf)),
                "bytes_left": sum(host["single_copy_bytes"] for host in self.polls[-1]["hosts"].values())}

    def totals(self):
        hosts = self.hosts.values()
        return {"hosts": len(hosts), "donors": len(self.donors),
                "links": {figure: spread(link[figure] for link in self.links) for figure in set().union(*self.links)},
                "miss_p50_ms": spread(micros / 1e3 for host in hosts for micros in host["miss_p50_us"]),
                **{total: sum(host[total] for host in hosts) for total in ("accesses", "wrong_reads")},
                "statuses": collections.Counter(str(status) for host in hosts for status in host["statuses"])}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    run = Run({path.name.partition(".")[0]: json.load((lzma.open if path.suffix == ".xz" else open)(path))
               for path in parser.parse_args().files})
    totals = run.totals()
    for line in *map(run.phase, run.phases), *[run.repair() for phase in run.phases if phase == "death"], totals:
        print(json.dumps(line))
    return bool(totals["wrong_reads"]) or totals["statuses"].keys() != {"0"}


if __name__ == "__main__":
    sys.exit(main())
