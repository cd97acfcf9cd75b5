"""Mappings that Linux grants, and for which the arena finds no place."""

import pytest

from local_cluster import execute
from test_loaded_code import compile_c

PROGRAM = """
#define _GNU_SOURCE
#include <sys/mman.h>
enum { MIB = 1 << 20, WRITABLE = PROT_READ | PROT_WRITE };
char* reserve(long mib) { return mmap(0, mib * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }
void* attempt(void) { %s }
int main(void) { return attempt() == MAP_FAILED; }"""
LOCAL_PIECES = pytest.mark.known_bug("mremap-refuses-local-pieces", shows="was refused")


@pytest.mark.parametrize("steps", [
    pytest.param("reserve(32 << 10); return reserve(MIB);", id="a vast reservation after a large one",
                 marks=pytest.mark.known_bug("chromium-cannot-start", shows="was refused")),
    pytest.param("""char* place = reserve(16);
                    mmap(place, MIB, WRITABLE, MAP_SHARED | MAP_FIXED, memfd_create("data", 0), 0);
                    munmap(place + MIB, 15 * MIB);
                    return mremap(place, MIB, 2 * MIB, 0);""", id="a file grows in place", marks=LOCAL_PIECES),
    pytest.param("""char* place = reserve(16);
                    mprotect(place, MIB, WRITABLE | PROT_EXEC);
                    mprotect(place, 16 * MIB, WRITABLE);
                    return mremap(place, 16 * MIB, 32 * MIB, MREMAP_MAYMOVE);""", id="what was once code grows",
                 marks=LOCAL_PIECES)])
def test_it_is_granted_as_natively(cluster, tmp_path, steps):
    program = compile_c(tmp_path / "program", PROGRAM % steps)
    execute([program])
    assert cluster.run([program], check=False).returncode != 1, "it was refused"
