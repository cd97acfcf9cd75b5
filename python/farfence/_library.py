"""libfarfence as ctypes sees it. Mirrors farfence.h."""

import ctypes
import functools
import os
from ctypes import POINTER, c_char_p, c_double, c_int, c_size_t, c_uint64, c_void_p


class Options(ctypes.Structure):
    _fields_ = [("socket_path", c_char_p), ("name", c_char_p), ("reserve_bytes", c_uint64),
                ("limit_bytes", c_uint64), ("commit_limit_bytes", c_uint64), ("run_class", c_int), ("copies", c_uint64),
                ("reserve_room_bytes", c_uint64), ("slowdown", c_double)]


@functools.cache
def load() -> ctypes.CDLL:
    # Under `farfence run` the functions are in the process already, and so is the attachment.
    library = ctypes.CDLL(None)
    if not hasattr(library, "farfence_attach"):
        library = ctypes.CDLL(os.environ.get("FARFENCE_LIBRARY", "libfarfence.so"))
    library.farfence_error_message.restype = c_char_p
    library.farfence_attach_failure.restype = c_char_p
    library.farfence_attach_sized.argtypes = [POINTER(Options), c_size_t]
    library.farfence_allocate.argtypes = [c_size_t, POINTER(c_void_p)]
    library.farfence_free.argtypes = [c_void_p, c_size_t]
    for fetch in library.farfence_fetch, library.farfence_fetch_for_write:
        fetch.argtypes = [c_void_p, c_size_t]
        fetch.restype = c_size_t
    return library
