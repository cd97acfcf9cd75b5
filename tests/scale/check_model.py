#!/usr/bin/python3
"""Puts one load on real hosts and donors, and on the fleet model. Prints both as JSON. See docs/scale.md."""

import json

from one_machine import BUILD, GiB, MiB, run_scenario
from local_cluster import execute, farfence, flags

SERVICES, SERVICE_MIB = 4, 32  # On each host.
SCANS, SCAN_MIB = 3, 128


def real_phase(trial, hosts):
    services, scans = trial["workloads"]
    return {"miss_p50_us": services["miss_p50_us"],
            "access_p99_us": services["miss_p67_us"],  # As at exactly 97% hits.
            "miss_p99_us": services["miss_p99_us"],
            "host_scan_mib": scans["fetched_gib_per_second"] * GiB / MiB / hosts}


def side_by_side(real, modelled):
    return {"real": round(real, 1), "model": round(modelled, 1), "error_percent": round(100 * (modelled / real - 1))}


def compare(hosts=4, donors=3, link="5Gbit", rate=1000):
    """Every host runs services and scans, and a donor dies. One scan in three rewrites, if 3 does not divide HOSTS."""
    bench = farfence("bench", "full-host", *flags(
        hosts=hosts, donors=donors, link=link, rate=rate, services=SERVICES * hosts, size=f"{SERVICE_MIB}M",
        jobs=SCANS * hosts, job_size=f"{SCAN_MIB}M", duration="2s", no_floor=True, until_repaired=True, json=True))
    trials = {trial["name"]: trial for trial in json.loads(bench.stdout)["trials"]}

    def model(**scans):
        options = flags(hosts=hosts, donors=donors, link=link, processes=SCANS, **scans,
                        stored=f"{2 * hosts * (SERVICES * SERVICE_MIB + SCANS * SCAN_MIB) // donors}M",
                        faults=trials["scans"]["workloads"][0]["misses_per_second"] / hosts)
        return json.loads(execute([BUILD / "tests" / "fleet_model", "kill", *options]).stdout.splitlines()[-1])

    loaded = model()
    phases = {"alone": model(reading_scans=0, rewriting_scans=0)["before"], "scans": loaded["before"],
              "killed": loaded["after"]}
    figures = {"repair_seconds": side_by_side(trials["killed"]["repair_seconds"], loaded["seconds"])}
    figures["real_cores"] = {key: round(trials["scans"][key], 1) for key in ("host_cores", "donor_cores")}
    for name, modelled in phases.items():
        _least, modelled["host_scan_mib"], _most = modelled["host_scan_mib"]
        figures[name] = {key: side_by_side(real, modelled[key])
                         for key, real in real_phase(trials[name], hosts).items() if real and modelled[key]}
    return figures


if __name__ == "__main__":
    raise SystemExit(run_scenario(__doc__, compare))
