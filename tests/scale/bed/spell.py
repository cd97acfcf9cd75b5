"""The figures of a stretch of time. docs/benchmarks.md says what they mean."""

import collections
import json
import os
import re
import time

import numpy as np

from local_cluster import execute
from usage import core_seconds, cpu_seconds, thread_times

VERDICT = re.compile(r"donor (donor\d+) is (?!up|sound)(\w+)")


def minus(late, early):
    if isinstance(late, dict):
        return {key: minus(value, early.get(key, {} if isinstance(value, dict) else 0)) for key, value in late.items()}
    return late - early


def ratio(part, whole, digits=2):
    return round(float(part / whole), digits) if whole else None


def quantile_ms(counts, share):
    """Rounded up, by at most 9%."""
    if counts.any():
        return round(2 ** ((int(np.searchsorted(counts.cumsum(), share * counts.sum())) + 1) / 8) / 1e6, 2)


def waits_so_far(board):
    return np.where(board["waits_since"], time.monotonic_ns() - board["waits_since"], 0)


class Spell:
    """Begins when it is made. Only one can be under way."""

    def __init__(self, fleet):
        self.fleet = fleet
        self.daemons = {"hosts": [fleet.pid(host) for host in fleet.hosts],
                        "donors": [fleet.pid(donor) for donor in fleet.live_donors()]}
        fleet.board["longest"] = 0
        self.before = self.totals()

    def totals(self):
        fleet = self.fleet
        now = {"seconds": time.monotonic(), "tunnel": fleet.report()}
        board = np.array(fleet.board)
        board["waited"] += waits_so_far(board)
        now |= {kind: {field: board[field][fleet.kinds == kind].sum(axis=0)
                       for field in ("visits", "waited", "misses")} for kind in ("service", "scan", "writer")}
        now["machine"] = core_seconds(os.sched_getaffinity(0))
        now["cores"] = {"tunnel": cpu_seconds([fleet.tunnel.pid]),
                        "programs": cpu_seconds(program.pid for program in fleet.programs)}
        for role, pids in self.daemons.items():
            now["cores"][role] = cpu_seconds(pids)
            now[role] = {thread: np.array(times) for thread, times in thread_times(pids).items()}
        logs, live = "".join((fleet.dir / f"{host}.log").read_text() for host in fleet.hosts), fleet.live_donors()
        now["verdicts"] = dict(collections.Counter(word for donor, word in VERDICT.findall(logs) if donor in live))
        [device] = json.loads(execute("ip -s -j link show tunnel".split()).stdout)
        now["unread"] = device["stats64"]["tx"]["dropped"]
        return now

    def end(self):
        self.done = minus(self.totals(), self.before)
        self.seconds, self.tunnel = self.done["seconds"], self.done["tunnel"]
        self.fleet.check_programs()
        figures = {"load": self.fleet.load, "seconds": round(self.seconds, 1), **self.pages(), **self.waits(),
                   "verdicts": {word: count for word, count in self.done["verdicts"].items() if count},
                   "pages_copied": self.tunnel["sent"].get("between", {}).get("pages_pulled", {}).get("pages", 0)}
        return figures | {"links": self.links(), "purposes": self.purposes(), "processor": self.processor()}

    def rate(self, count):
        return round(float(count) / self.seconds)

    def pages(self):
        """Pages that were read ahead in vain do not count."""
        fleet, tunnel = self.fleet, self.tunnel
        visits = self.done["scan"]["visits"] + self.done["writer"]["visits"]
        stored, fetched = tunnel["pages_stored"], min(tunnel["pages_fetched"], visits)
        misses = min(tunnel["pages_fetched_urgently"], self.done["service"]["visits"])
        self.moved = stored + fetched + misses
        if fleet.load:
            links = min(fleet.links(), fleet.load * len(fleet.donors))
            limit = sum(fleet.link.bulk_rates(links, misses / self.seconds)) + misses / self.seconds
        else:
            limit = fleet.link.one_way_rate(fleet.links())
        datagrams = sum(volume["datagrams"] for way in tunnel["sent"].values() for volume in way.values())
        return {"pages_per_second": self.rate(self.moved), "limit": round(limit),
                "of_limit": ratio(self.moved / self.seconds, limit), "stored_per_second": self.rate(stored),
                "fetched_per_second": self.rate(fetched), "misses_per_second": self.rate(misses),
                "jobs_visits_per_second": self.rate(visits), "datagrams_per_page": ratio(datagrams, self.moved),
                "of_least_datagrams": ratio(datagrams, fleet.link.least_datagrams(stored + fetched, misses))}

    def waits(self):
        board, misses = np.array(self.fleet.board), self.done["service"]["misses"]
        longest = np.maximum(board["longest"], waits_so_far(board))
        jobs = self.fleet.kinds != "service"
        return {"miss_p50_ms": quantile_ms(misses, 0.5), "miss_p99_ms": quantile_ms(misses, 0.99),
                "longest_access": ratio(longest.max(), 1e9),
                "services_longest": ratio(longest[~jobs].max(initial=0), 1e9),
                "jobs_waiting": ratio(self.done["scan"]["waited"] + self.done["writer"]["waited"],
                                      1e9 * self.seconds * np.count_nonzero(board["gap"][jobs]))}

    def links(self):
        """Those of the live donors."""
        def figures(queues):
            total = {key: sum(queue[key] for queue in queues) for key in queues[0]}
            return {"busy": ratio(total["busy"], self.seconds * len(queues)),
                    "busiest": ratio(max(queue["busy"] for queue in queues), self.seconds),
                    "queue_ms": ratio(1000 * total["waited"], total["packets"], 1),
                    "dropped": ratio(total["dropped"], total["dropped"] + total["packets"], 3)}
        links = [self.tunnel["links"][self.fleet.ip(donor)] for donor in self.fleet.live_donors()]
        return {way: figures([link[way] for link in links]) for way in ("in", "out")}

    def purposes(self):
        """What was sent in a second: "in" to donors, "out" of them, and "between" them. Some of it was dropped."""
        def figures(volume):
            asked = self.fleet.link.seconds(volume["datagrams"], volume["bytes"])
            return {key: ratio(count, self.seconds, 1) for key, count in volume.items() if key != "bytes"} | {
                "of_links": ratio(asked, self.seconds * self.fleet.links(), 3)}
        return {way: {purpose: figures(volume) for purpose, volume in volumes.items() if volume["messages"]}
                for way, volumes in self.tunnel["sent"].items()} | {"misjudged": self.tunnel["misjudged"]}

    def processor(self):
        done, cores = self.done, len(os.sched_getaffinity(0))
        figures = {"cores": cores} | {name: ratio(used, self.seconds)
                                      for name, used in (done["machine"] | done["cores"]).items()}
        _, queued, turns = sum((done["hosts"] | done["donors"]).values())  # Without the threads that have ended.
        figures |= {"daemons_wait_for_a_core_us": ratio(1e6 * queued, turns, 0),
                    "hosts_wake_ups_per_page": ratio(sum(done["hosts"].values())[2], self.moved, 1),
                    "carried_late": ratio(self.tunnel["carried_late"], self.tunnel["carried"], 3) or 0,
                    "unread_by_tunnel": done["unread"]}
        return figures | {"was_a_limit": figures["busy"] + figures["stolen"] > 0.75 * cores or figures["tunnel"] > 0.75
                          or figures["carried_late"] > 0.05 or done["unread"] > 0}
