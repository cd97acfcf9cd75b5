"""Plugins that each link libfarfence.a, as extensions of Python or modules of a server may."""

import os
import sys

import pytest

from local_cluster import BUILD, ROOT, execute

PLUGIN = """
#include <farfence.h>
#include <string.h>

// Pages more than the cache holds.
const char* work(const char* socket) {
  enum { kBytes = 16 << 20 };
  const farfence_options options = {.socket_path = socket, .limit_bytes = kBytes / 4};
  char* memory;
  if (farfence_attach(&options)) return farfence_attach_failure();
  if (farfence_allocate(kBytes, (void**)&memory)) return "no memory";
  memset(memory, 7, kBytes);
  if (memcmp(memory, memory + 1, kBytes - 1)) return "wrong bytes";
  return farfence_free(memory, kBytes) ? "not freed" : "worked";
}
"""

LOADER = """
import ctypes, _ctypes, os

def work(plugin, socket=None):
    plugin.work.restype = ctypes.c_char_p
    print(plugin.work(socket).decode(), flush=True)

one, other = ctypes.CDLL("./one.so"), ctypes.CDLL("./other.so")
"""


@pytest.fixture
def load(cluster, tmp_path):
    def build_and_load(script, *flags, prefix=()):
        for name in "one.so", "other.so":
            execute(["gcc", "-shared", "-fPIC", f"-I{ROOT}/include", "-xc", "-", "-xnone", BUILD / "lib/libfarfence.a",
                     "-lstdc++", *flags, "-o", tmp_path / name], input=PLUGIN)
        command = [*prefix, sys.executable, "-c", LOADER + script]
        return execute(command, cwd=tmp_path, env=cluster.env()).stdout.splitlines()

    return build_and_load


@pytest.mark.parametrize("first, second", [("one", "other"), ("other", "one")])
def test_they_share_an_attachment_that_outlives_either(load, first, second):
    assert load(f"work({first}); _ctypes.dlclose({first}._handle); work({second})") == ["worked"] * 2


def test_one_may_attach_where_the_other_failed_and_in_a_child(load):
    refusal, *rest = load("""
work(one, b"no-such.sock")
work(other)
os.waitpid(os.fork() or work(one) or os._exit(0), 0)
""")
    assert "cannot reach" in refusal and rest == ["worked"] * 2


WITHOUT_PROC = ["unshare", "--mount", "sh", "-ec", 'mount -t tmpfs none /proc; exec "$@"', "sh"]


@pytest.mark.parametrize("prefix", [
    (), pytest.param(WITHOUT_PROC, marks=pytest.mark.skipif(os.geteuid() != 0, reason="needs root"))],
    ids=["with /proc", "without"])
def test_a_second_that_hides_its_symbols_is_told_why_it_is_refused(load, prefix):
    first, second = load("work(one); work(other)", "-Wl,--exclude-libs,ALL", prefix=prefix)
    assert first == "worked" and "another copy of libfarfence.a" in second
