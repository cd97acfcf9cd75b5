"""The program that habits.h describes. Each step returns the sum of what it has read back."""

import array
import functools
import mmap
import random
import sys
import time

PAGE, TABLE = 4096, 256 << 20
DATA = b"\1" * (16 << 20)


def draw_size(least: int, doublings: int) -> int:
    bits = random.getrandbits(doublings) | 1 << doublings
    return least * (bits & -bits)


def written(size: int) -> bytes:
    return random.randbytes(1) * size


def read_data() -> int:
    return DATA[random.randrange(len(DATA))]


def use_buffer() -> int:
    return sum(written(draw_size(64 << 10, 10))[::PAGE])


def make_wave() -> int:
    objects = [written(draw_size(64, 6)) for _ in range(100_000)]
    return sum(one[0] for one in objects)


def write_sparsely() -> int:
    places = [random.randrange(TABLE) for _ in range(2000)]
    total = 0
    with mmap.mmap(-1, TABLE, flags=mmap.MAP_PRIVATE) as table:
        for place in places:
            table[place] = place % 256
            total += sum(read_data() for _ in range(20))
        return total + sum(table[place] for place in places)


@functools.cache
def empty_table() -> bytes:
    return bytes(TABLE)


def read_unwritten() -> int:
    table = empty_table()
    return sum(table[random.randrange(TABLE)] + read_data() for _ in range(1000))


def grow_columns() -> int:
    columns = [array.array("B") for _ in range(12)]
    rows = written(64 << 10)
    for column in columns * 64:
        column.frombytes(rows)
    return sum(sum(column[::PAGE]) for column in columns)


def descend(depth: int) -> int:
    return descend(depth - 1) + 1 if depth else random.randrange(256)


def recurse() -> int:
    return descend(draw_size(400, 4))


HABITS = {"buffers": use_buffer, "waves": make_wave, "sparse": write_sparsely, "unwritten": read_unwritten,
          "grow": grow_columns, "recursion": recurse}

sys.setrecursionlimit(10_000)
for habit, steps, seed in map(str.split, sys.stdin):
    random.seed(int(seed))
    start = time.perf_counter_ns()
    print(sum(HABITS[habit]() for _ in range(int(steps))), time.perf_counter_ns() - start, flush=True)
