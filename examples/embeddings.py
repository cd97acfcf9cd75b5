"""Looks up random rows of a 64 MiB table through an 8 MiB cache."""

import numpy

import farfence

farfence.attach(name="embeddings", limit_bytes=8 << 20)

table = farfence.zeros((1 << 16, 128), numpy.float64)
table[:] = numpy.arange(len(table))[:, None]

random = numpy.random.default_rng()
for _ in range(200):
    rows = random.integers(len(table), size=32)
    farfence.fetch(table, rows)  # One wait for all 32, instead of a fault for each.
    assert (table[rows].mean(axis=1) == rows).all()

print(f"Every row was right, and {farfence.statistics().pages_read} pages came from donors.")
