#!/usr/bin/python3
"""Prints a line of JSON about a fleet every second or so, until killed. Arguments go to `farfence status`."""

import collections
import json
import statistics
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from local_cluster import MiB, farfence  # noqa: E402


def summary(status):
    hosts, donors = ([node for node in status[kind] if node["state"] == "up"] for kind in ("hosts", "donors"))
    partitions = [partition for host in hosts for partition in host["partitions"]]
    loads = [donor["committed_bytes"] for donor in donors]
    return {"hosts": len(hosts), "donors": len(donors), "processes": len(partitions),
            "problems": sorted({problem["code"] for problem in status["problems"]}),
            "committed_mib": sum(loads) // MiB,
            "fullest": round(max(loads) / statistics.mean(loads), 3) if any(loads) else None,
            "emptiest": round(min(loads) / statistics.mean(loads), 3) if any(loads) else None,
            "hosts_of_a_donor": max((len(donor["hosts"]) for donor in donors), default=0),
            "donors_of_a_host": max((len(host["donors"]) for host in hosts), default=0),
            **{total: sum(host[total] for host in hosts)
               for total in ("single_copy_bytes", "missing_third_bytes", "unchecked_bytes", "lost_bytes",
                             "repaired_bytes_total")},
            "refusals": sum(sum(host["refusals"].values()) for host in hosts),
            "ailments": collections.Counter(f"{donor['name']} {donor['ailment']}" for host in hosts
                                            for donor in host["donors"] if donor["ailment"]),
            "waits": collections.Counter(partition["waits_for"] for partition in partitions
                                         if partition["longest_wait_seconds"] >= 1),
            **{total: sum(partition[total] for partition in partitions) for total in ("pages_read", "pages_written")}}


def main():
    while True:
        began = time.time()
        status = json.loads(farfence("status", "--json", *sys.argv[1:], check=False).stdout)
        print(json.dumps({"time": round(began, 1), "took": round(time.time() - began, 1), **summary(status)}),
              flush=True)
        time.sleep(1)


if __name__ == "__main__":
    main()
