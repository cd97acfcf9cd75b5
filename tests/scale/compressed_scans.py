#!/usr/bin/python3
"""Has every host sum a DuckDB table at once, with and without --compress, on few donors. Prints JSON lines."""

import argparse
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "system"))
from local_cluster import Cluster, GiB, execute  # noqa: E402

SHELL = ["duckdb", "-batch", "-bail", "-csv", "-noheader", "-cmd", "SET threads = 2"]
# The first has the numeric columns of TPC-H's lineitem, with their types and ranges.
TABLES = {
    "orders": ["i // 4", "(hash(i, 1) % 200000)::BIGINT", "(hash(i, 2) % 10000)::BIGINT", "i % 4",
               "(1 + hash(i, 3) % 50)::DECIMAL(15, 2)", "(hash(i, 4) % 10000000 / 100)::DECIMAL(15, 2)",
               "(hash(i, 5) % 11 / 100)::DECIMAL(15, 2)", "(hash(i, 6) % 9 / 100)::DECIMAL(15, 2)",
               *[f"(8036 + hash(i, {salt}) % 2526)::INTEGER" for salt in (7, 8, 9)]],
    "random": [f"(hash(i, {salt}) >> 1)::BIGINT" for salt in range(9)],
}


def ask(shell, statement):
    print(statement, file=shell.stdin, flush=True)
    return shell.stdout.readline()


def bytes_moved(cluster):
    partitions = cluster.partitions()
    loopback = next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line)
    return {"fetched": 4096 * sum(partition["pages_read"] for partition in partitions),
            "written": 4096 * sum(partition["pages_written"] for partition in partitions),
            "missed": 4096 * sum(partition["misses"] for partition in partitions),
            "on_loopback": int(loopback.split()[1])}


def measure(cluster, options, table):
    columns = TABLES[table]
    named = ", ".join(f"{column} AS c{index}" for index, column in enumerate(columns))
    create = f"CREATE TABLE t AS SELECT {named} FROM range({options.rows}) AS numbers(i);"
    query = f"SELECT {', '.join(f'sum(c{index})' for index in range(len(columns)))} FROM t;"
    right = execute([*SHELL, "-c", create + query]).stdout

    def sums_per_second(shell):
        began, sums = time.monotonic(), 0
        while time.monotonic() < began + options.seconds:
            assert ask(shell, query) == right
            sums += 1
        return sums / (time.monotonic() - began)

    for compress in False, True:
        shells = [cluster.start(SHELL, host=host, compress=compress) for host in range(options.hosts)]
        with ThreadPoolExecutor(options.hosts) as threads:
            began = time.monotonic()
            assert set(threads.map(lambda shell: ask(shell, create + "SELECT 1;"), shells)) == {"1\n"}
            loading = time.monotonic() - began
            began, before = time.monotonic(), bytes_moved(cluster)
            rate = sum(threads.map(sums_per_second, shells))
            moved = {name: round((count - before[name]) / GiB / (time.monotonic() - began), 3)
                     for name, count in bytes_moved(cluster).items()}
        print(json.dumps({"table": table, "compress": compress, "loading_seconds": round(loading, 2),
                          "million_rows_per_second": round(rate * options.rows / 1e6, 2),
                          "gib_per_second": moved}), flush=True)
        for shell in shells:
            shell.kill()
        cluster.wait_for(lambda status: not any(host["partitions"] for host in status["hosts"]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--donors", type=int, default=2)
    parser.add_argument("--link", default="6Gbit", help="this leaves a host what 40 donors at 25 Gbit/s leave 300")
    parser.add_argument("--rows", type=int, default=6_000_000)
    parser.add_argument("--seconds", type=float, default=3)
    parser.add_argument("--tables", nargs="+", choices=TABLES, default=list(TABLES))
    options = parser.parse_args()
    donor_mib = 6 * options.hosts * (200 + options.rows // 10_000) // options.donors
    with Cluster(hosts=options.hosts, donors=options.donors, link=options.link, cache="128M",
                 donor_size=f"{donor_mib}M") as cluster:
        for table in options.tables:
            measure(cluster, options, table)


if __name__ == "__main__":
    main()
