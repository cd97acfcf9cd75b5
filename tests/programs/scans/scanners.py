"""Programs that build a table in memory and then sum it, once for each line of input.

Each pass prints its bytes and seconds, after checking its sums against ones that were worked out apart from the table.
"""

import argparse
import json
import mmap
import os
import random
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

MODULUS = 1 << 32  # So that no sum overflows.
PIECE_ROWS = 1 << 16


@dataclass
class Table:
    """Columns of 64-bit integers. The first `summed` are read."""

    rows: int
    multipliers: list[int]
    summed: int

    def values(self, column: int, first: int, rows: int) -> np.ndarray:
        return np.arange(first, min(first + rows, self.rows), dtype=np.int64) * self.multipliers[column] % MODULUS

    def pieces(self, rows: int):
        for first in range(0, self.rows, rows):
            yield {f"c{column}": self.values(column, first, rows) for column in range(len(self.multipliers))}

    def expected_sums(self) -> list[int]:
        return [sum(int(self.values(column, first, PIECE_ROWS).sum()) for first in range(0, self.rows, PIECE_ROWS))
                for column in range(self.summed)]

    def summed_names(self) -> list[str]:
        return [f"c{column}" for column in range(self.summed)]


Scan = Callable[[], list[int]]


def build_duckdb(table: Table, options: argparse.Namespace) -> Scan:
    import duckdb

    database = duckdb.connect(config={"threads": options.threads})
    database.execute("SET enable_progress_bar = false")
    columns = ", ".join(f"range * {multiplier} % {MODULUS} AS c{column}"
                        for column, multiplier in enumerate(table.multipliers))
    database.execute(f"CREATE TABLE t AS SELECT {columns} FROM range({table.rows})")
    query = f"SELECT {', '.join(f'sum({name})' for name in table.summed_names())} FROM t"
    return lambda: list(database.execute(query).fetchone())


def arrow_table(table: Table, options: argparse.Namespace):
    import pyarrow

    pyarrow.set_cpu_count(options.threads)
    return pyarrow.Table.from_batches(
        pyarrow.record_batch({name: pyarrow.array(values).copy_to(pyarrow.default_cpu_memory_manager())
                              for name, values in piece.items()})
        for piece in table.pieces(options.batch_rows))


def build_pyarrow(table: Table, options: argparse.Namespace) -> Scan:
    batches = arrow_table(table, options)
    sums = [(name, "sum") for name in table.summed_names()]
    return lambda: list(batches.group_by([]).aggregate(sums).to_pylist()[0].values())


def build_datafusion(table: Table, options: argparse.Namespace) -> Scan:
    import datafusion

    batches = arrow_table(table, options).to_batches()
    session = datafusion.SessionContext(datafusion.SessionConfig().with_target_partitions(options.threads))
    share = -(-len(batches) // options.threads)
    session.register_record_batches("t", [batches[first : first + share] for first in range(0, len(batches), share)])
    query = f"SELECT {', '.join(f'sum({name})' for name in table.summed_names())} FROM t"
    return lambda: list(session.sql(query).to_pylist()[0].values())


def build_polars(table: Table, options: argparse.Namespace) -> Scan:
    os.environ["POLARS_MAX_THREADS"] = str(options.threads)
    import polars

    frame = polars.concat((polars.DataFrame(piece) for piece in table.pieces(options.batch_rows)), rechunk=False)
    return lambda: list(frame.select(table.summed_names()).sum().row(0))


def build_blocks(table: Table, options: argparse.Namespace) -> Scan:
    """One column in one mapping, read by one thread, a block at a time, in a shuffled order."""
    rows = options.block_kib * 1024 // 8
    array = np.frombuffer(mmap.mmap(-1, table.rows * 8, flags=mmap.MAP_PRIVATE), dtype=np.int64)
    for first in range(0, table.rows, PIECE_ROWS):
        array[first : first + PIECE_ROWS] = table.values(0, first, PIECE_ROWS)
    starts = list(range(0, table.rows, rows))
    random.shuffle(starts)

    def scan() -> list[int]:
        if not options.same_order:
            random.shuffle(starts)
        return [sum(int(array[first : first + rows].sum()) for first in starts)]

    return scan


BUILDERS = {"duckdb": build_duckdb, "pyarrow": build_pyarrow, "datafusion": build_datafusion, "polars": build_polars,
            "blocks": build_blocks}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", choices=BUILDERS)
    for number in ("mib", "seed", "threads", "columns", "summed", "batch-rows", "block-kib"):
        parser.add_argument(f"--{number}", type=int)
    parser.add_argument("--same-order", action="store_true")
    options = parser.parse_args()
    random.seed(options.seed)

    table = Table(rows=(options.mib << 20) // 8 // options.columns, summed=options.summed,
                  multipliers=[random.randrange(1 << 29, 1 << 30) | 1 for _ in range(options.columns)])
    expected = table.expected_sums()
    scan = BUILDERS[options.program](table, options)
    for _ in sys.stdin:
        began = time.perf_counter()
        sums = scan()
        seconds = time.perf_counter() - began
        if sums != expected:
            sys.exit(f"wrong sums: {sums}, not {expected}")
        print(json.dumps({"bytes": 8 * table.rows * table.summed, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    main()
