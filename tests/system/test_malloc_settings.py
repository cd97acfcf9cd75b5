"""A run leaves glibc's malloc its own settings, and those that its user has made."""

import sys

import pytest

from local_cluster import execute

# glibc has a flag for that in the word before a block.
IS_MAPPED_APART = """
import ctypes
libc = ctypes.CDLL(None)
libc.malloc.restype = ctypes.c_void_p
print(ctypes.c_size_t.from_address(libc.malloc(16 << 20) - 8).value & 2 != 0)
"""


@pytest.mark.parametrize("setting, expected", [
    ("NO_SETTING=", True),
    ("MALLOC_MMAP_THRESHOLD_=33554432", False),
    ("GLIBC_TUNABLES=glibc.malloc.top_pad=0:glibc.malloc.mmap_threshold=33554432", False),
])
def test_the_users_threshold_for_mmap_stays(cluster, setting, expected):
    result = execute(["env", setting, *cluster.prefix(attach="late"), sys.executable, "-c", IS_MAPPED_APART])
    assert result.stdout == f"{expected}\n"
