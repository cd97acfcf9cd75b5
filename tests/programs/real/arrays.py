"""Array work with numpy, partly in forked workers. Usage: arrays.py MIB."""

import hashlib
import multiprocessing
import sys

import numpy

COLUMNS = 1 << 14
WORKERS = 2

rows = (int(sys.argv[1]) << 20) // (8 * COLUMNS)
matrix = numpy.random.default_rng(1).random((rows, COLUMNS))


def sort_rows(first: int) -> str:
    """Writes to the worker's snapshot, which the parent must not see."""
    share = matrix[first:first + rows // 8]
    share.sort(axis=1)
    return hashlib.sha256(share).hexdigest()


with multiprocessing.get_context("fork").Pool(WORKERS) as pool:
    print(pool.map(sort_rows, range(0, rows, rows // 8)))
matrix -= matrix.mean(axis=0)
numpy.cumsum(matrix, axis=1, out=matrix)
print(hashlib.sha256(matrix @ matrix[0]).hexdigest(), hashlib.sha256(matrix).hexdigest())
