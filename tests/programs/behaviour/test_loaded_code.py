"""The preload searches a program's code for system calls, and reads nothing that is not there."""

import os
import subprocess
from pathlib import Path

import pytest

from local_cluster import Cluster, execute

# Prints how many threads it has afterwards. A paged process has two.
LOADER = """
#include <dlfcn.h>
#include <stdio.h>
#include <sys/stat.h>
int main(int argc, char** argv) {
  struct stat tasks;
  if (!dlopen(argv[1], RTLD_LAZY) || stat("/proc/self/task", &tasks)) return 1;
  printf("%d", (int)tasks.st_nlink - 2);
}"""
WITH_A_CALL = 'long pid(void) { long n = 39; asm volatile("syscall" : "+a"(n) : : "rcx", "r11"); return n; }\n'
WITH_ITS_BYTES = "long constant(void) { return 0x50f; }\n"
MANY_FUNCTIONS = r'asm(".text; .rept 3000; .cfi_startproc; ret; .cfi_endproc; .endr");' + "\n"
MAIN = "int main(void) { return pid() <= 0; }"


@pytest.fixture(scope="module")
def cluster():
    with Cluster(cache="64M", donor_size="2G") as cluster:
        yield cluster


def compile_c(path, source, *options):
    execute(["gcc", "-fno-toplevel-reorder", "-o", path, "-xc", "-", "-xnone", *options], input=source)
    return path


@pytest.mark.parametrize("source, threads", [(WITH_A_CALL, "2"), (WITH_ITS_BYTES, "1")], ids=["call", "no call"])
def test_a_library_with_gaps_between_its_segments(cluster, tmp_path, source, threads):
    library = compile_c(tmp_path / "gaps.so", source + MANY_FUNCTIONS, "-shared", "-Wl,-z,max-page-size=0x10000")
    assert cluster.run([compile_c(tmp_path / "loader", LOADER), library]).stdout == threads


def test_the_machines_own_libraries(cluster, tmp_path):
    """About a hundred of them, or all with FARFENCE_ALL_LIBRARIES set."""
    loader = compile_c(tmp_path / "loader", LOADER)
    libraries = sorted(path for path in Path("/usr/lib").rglob("*.so*") if not path.is_symlink())
    step = 1 if "FARFENCE_ALL_LIBRARIES" in os.environ else len(libraries) // 100 + 1

    def loads(library, prefix=()):
        argv = [*prefix, loader, library]
        return execute(argv, check=False, cwd=tmp_path, stdin=subprocess.DEVNULL).returncode == 0

    tried = [library for library in libraries[::step] if "san" not in library.name and loads(library)]  # Sanitizers.
    assert len(tried) > 20
    assert [library for library in tried if not loads(library, cluster.prefix())] == []


@pytest.mark.parametrize("layout", ["-pie", "-no-pie"])
def test_a_program_whose_unwinding_entries_were_stripped(cluster, tmp_path, layout):
    program = compile_c(tmp_path / "stripped", MANY_FUNCTIONS + WITH_A_CALL + MANY_FUNCTIONS + MAIN, layout)
    execute(["strip", "--remove-section=.eh_frame", program])
    assert cluster.run([program], check=False).returncode == 0


def test_a_call_is_still_found_where_zeros_have_replaced_those_entries(cluster, tmp_path):
    library = compile_c(tmp_path / "stripped.so", WITH_A_CALL + 'asm(".text; .fill 64, 1, 0x90");', "-shared")
    execute(["strip", "--remove-section=.eh_frame", library])
    assert cluster.run([compile_c(tmp_path / "loader", LOADER), library]).stdout == "2"


def test_a_program_that_has_shut_off_some_of_its_code_becomes_paged(cluster, tmp_path):
    program = compile_c(tmp_path / "shut", """
        #include <sys/mman.h>
        asm(".text; .balign 4096; unused: .fill 4096");
        extern char unused[];
        int main(void) {
          return mprotect(unused, 4096, PROT_NONE) ||
                 mmap(0, 16 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED;
        }""", "-no-pie")
    assert cluster.run([program], check=False).returncode == 0
