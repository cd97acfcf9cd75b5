"""numpy arrays in far memory. See docs/python.md."""

import ctypes
import math
import operator
import os
import sys
import warnings
import weakref
from collections.abc import Sequence
from typing import Any, Literal, NamedTuple, SupportsIndex

import numpy
from numpy.typing import ArrayLike, DTypeLike, NDArray

from . import _library

__all__ = ["Error", "Statistics", "array", "attach", "fetch", "statistics", "zeros"]

_PAGE_BYTES = 4096
_CLASSES = {None: 0, "latency": 1, "batch": 2}
_addresses: set[int] = set()  # Of this process's living arrays.


class Error(RuntimeError):
    """The host daemon cannot be reached, or refuses the attachment."""


class Statistics(NamedTuple):
    """Of this process. farfence.h describes the fields."""

    misses: int
    faults: int
    pages_read: int
    pages_written: int
    resident_bytes: int
    quota_bytes: int
    reserved_bytes: int
    committed_bytes: int


def _size(name: str, value: SupportsIndex) -> int:
    """ctypes would wrap a number that is out of range."""
    size = operator.index(value)
    if not 0 <= size <= sys.maxsize:
        raise ValueError(f"{name} is out of range: {size}")
    return size


def _warn_of_fork() -> None:
    if _addresses:
        warnings.warn("a child of fork has none of its parent's far arrays, and gets SIGSEGV if it touches one. "
                      "To give it a snapshot, start Python with `farfence run --heap local`", RuntimeWarning, 2)


if "FARFENCE_RUN" not in os.environ:
    os.register_at_fork(before=_warn_of_fork, after_in_child=_addresses.clear)


def _free(address: int, size: int) -> None:
    _addresses.discard(address)
    _library.load().farfence_free(address, size)


def attach(*, name: str | None = None, reserve_bytes: int = 0, limit_bytes: int = 0, commit_limit_bytes: int = 0,
           run_class: Literal["latency", "batch"] | None = None, copies: Literal[2, 3] | None = None,
           reserve_room_bytes: int = 0, slowdown: float = 0, socket_path: str | os.PathLike[str] | None = None) -> None:
    """Joins the host daemon. Needed only to choose options, and only before the first array.

    A process has one attachment. The options are ignored if it has one already, and under a `farfence run` that makes
    the heap far or states any of them itself.
    """
    if run_class not in _CLASSES:
        raise ValueError(f"run_class is 'latency' or 'batch', not {run_class!r}")
    if copies not in (None, 2, 3):
        raise ValueError(f"copies is 2 or 3, not {copies!r}")
    options = _library.Options(
        None if socket_path is None else os.fsencode(socket_path), None if name is None else os.fsencode(name),
        _size("reserve_bytes", reserve_bytes), _size("limit_bytes", limit_bytes),
        _size("commit_limit_bytes", commit_limit_bytes), _CLASSES[run_class], copies or 0,
        _size("reserve_room_bytes", reserve_room_bytes), slowdown)
    if _library.load().farfence_attach_sized(options, ctypes.sizeof(options)) != 0:
        raise Error(_library.load().farfence_attach_failure().decode(errors="replace"))


def zeros(shape: SupportsIndex | Sequence[SupportsIndex], dtype: DTypeLike = float) -> NDArray[Any]:
    """Like numpy.zeros, in far memory, which is given back when the array and its views are gone.

    Raises MemoryError, with the cause, unless donors have room for all its copies.
    """
    lengths = [_size("shape", length) for length in numpy.array(shape, object, ndmin=1)]
    element = numpy.dtype(dtype)
    if element.hasobject:
        raise TypeError("Python objects cannot be kept in far memory")
    if element.itemsize == 0:
        element = numpy.zeros(0, element).dtype  # It gives strings room for one character.
    size = max(1, _size("the array's size", math.prod(lengths) * element.itemsize))

    attach()
    library = _library.load()
    address = ctypes.c_void_p()
    if error := library.farfence_allocate(size, address):
        raise MemoryError(f"cannot allocate {size} bytes of far memory: "
                          f"{library.farfence_error_message(error).decode()}")
    assert address.value is not None
    memory: Any = (ctypes.c_char * size).from_address(address.value)
    # Not at exit, when other threads and handlers may still use the array.
    weakref.finalize(memory, _free, address.value, size).atexit = False
    _addresses.add(address.value)
    return numpy.ndarray(lengths, element, buffer=memory)


def array(values: ArrayLike, dtype: DTypeLike = None) -> NDArray[Any]:
    """A copy of the values in far memory."""
    source = numpy.asarray(values, dtype)
    copy = zeros(source.shape, source.dtype)
    copy[...] = source
    return copy


def _pages_of(values: NDArray[Any], rows: ArrayLike) -> NDArray[numpy.int64]:
    indices = numpy.ravel(rows)
    if indices.size == 0 or values.size == 0:
        return numpy.empty(0, numpy.int64)
    if indices.dtype.kind not in "iu":
        raise TypeError(f"rows are integers, not {indices.dtype}")
    if int(indices.min()) < -len(values) or int(indices.max()) >= len(values):
        raise IndexError(f"a row is out of bounds for an array of length {len(values)}")

    # An offset in every page that row 0 touches: one for each page's worth along each axis, and its end.
    offsets = numpy.array([0, values.itemsize - 1, *range(0, values.itemsize, _PAGE_BYTES)])
    for length, stride in zip(values.shape[1:], values.strides[1:]):
        steps = numpy.append(numpy.arange(0, length, max(1, _PAGE_BYTES // max(1, abs(stride)))), length - 1)
        offsets = numpy.unique(numpy.add.outer(offsets, steps * stride))
    starts = values.ctypes.data + indices.astype(numpy.int64) % len(values) * values.strides[0]
    pages: NDArray[numpy.int64] = numpy.add.outer(starts, offsets) & -_PAGE_BYTES
    return numpy.unique(pages)


def fetch(values: NDArray[Any], rows: ArrayLike, *, write: bool = False) -> int:
    """Brings in the pages of values[rows] all at once, where indexing would fault on them one by one.

    Only a hint: leaving it out is never wrong. Returns how many pages were absent.
    """
    pages = _pages_of(values, rows)
    library = _library.load()
    hint = library.farfence_fetch_for_write if write else library.farfence_fetch
    return int(hint(pages.ctypes.data, pages.size))


def statistics() -> Statistics:
    attach()
    counts = (ctypes.c_uint64 * len(Statistics._fields))()
    if error := _library.load().farfence_get_statistics(counts):
        raise Error(_library.load().farfence_error_message(error).decode())
    return Statistics(*counts)
