#!/usr/bin/python3
"""Times skewed two-hop queries on a power-law graph in igraph, natively and with a quarter of its memory local.

The twins take turns, and their answers must agree. See journal/benchmark-details.md.
"""

import argparse
import os
import random
import sys
import time
import zlib
from pathlib import Path

import igraph
import numpy

sys.path.append(str(Path(__file__).parents[2] / "system"))

from local_cluster import Cluster, MiB  # noqa: E402

DEGREE = 16
BYTES_PER_EDGE = 32
HEAD = 1 / 700  # Half of all accesses go to this share of the vertices.
SCATTER = 2_654_435_761


def popular(fractions, vertices):
    return (vertices * HEAD * fractions / (1 + HEAD - fractions)).astype(int) * SCATTER % vertices


def serve(mib, seed):
    """Answers each line of "QUERIES RATE" with their p99, their rate and a checksum. A rate of 0 is unpaced."""
    generator = numpy.random.default_rng(seed)
    vertices = mib * MiB // BYTES_PER_EDGE // DEGREE
    sources = numpy.arange(vertices).repeat(DEGREE)
    graph = igraph.Graph(vertices, numpy.column_stack([sources, popular(generator.random(sources.size), vertices)]),
                         directed=True)
    del sources
    print(int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE"), flush=True)
    for line in sys.stdin:
        queries, rate = map(int, line.split())
        starts = popular(generator.random(queries), vertices).tolist()
        times, checksum = [], 0
        began = arrival = time.monotonic()
        for start in starts:
            arrival = arrival + random.expovariate(rate) if rate else time.monotonic()
            if (wait := arrival - time.monotonic()) > 0:
                time.sleep(wait)
            answer = [graph.successors(neighbour) for neighbour in graph.successors(start)]
            times.append(time.monotonic() - arrival)
            checksum = zlib.crc32(repr(answer).encode(), checksum)
        print(numpy.quantile(times, 0.99), queries / (time.monotonic() - began), checksum, flush=True)


def compare(mib, seed):
    with Cluster(cache=f"{8 * mib + 256}M", donor_size=f"{8 * mib + 1024}M") as cluster:
        command = [sys.executable, __file__, "--serve", "--mib", mib, "--seed", seed]
        twins = cluster.spawn(command), cluster.start(command, name="igraph")
        whole, _ = (int(twin.stdout.readline()) for twin in twins)
        cluster.cli("set", "igraph", "--reserve", whole // 4, "--limit", whole // 4)

        def turn(queries, rate):
            figures = []
            for twin in twins:
                print(queries, rate, file=twin.stdin, flush=True)
                figures.append([float(word) for word in twin.stdout.readline().split()])
            assert figures[0][2] == figures[1][2], "the twins' answers differ"
            return figures

        turn(whole // 16384, 0)
        print(f"seed {seed}, {whole // MiB} MiB; native, then far")
        for _ in range(3):
            paced, unpaced = turn(2000, 1000), turn(5000, 0)
            print(f"query p99 {1e3 * paced[0][0]:.2f}, {1e3 * paced[1][0]:.2f} ms;",
                  f"most queries {unpaced[0][1]:.0f}, {unpaced[1][1]:.0f} a second")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=256, help="the size of igraph's copy of the graph")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--serve", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    (serve if options.serve else compare)(options.mib, options.seed)


if __name__ == "__main__":
    main()
