"""A program may give its own meaning to any name that C does not reserve."""

import re

import pytest

from local_cluster import BUILD, execute
from test_loaded_code import compile_c

RESERVED = re.compile(r"_|(mem|str)[a-z]|getenv$|farfence_")
# What farfence calls in libc, or replaces there.
NAMES = """brk clone daemon dl_iterate_phdr dladdr dlsym dlvsym fork forkpty getauxval gnu_get_libc_version malloc_trim
    mallopt msync prctl pthread_testcancel secure_getenv setegid seteuid setgid setregid setresgid setresuid setreuid
    setuid sigaltstack stpcpy syscall""".split()
DEFINITIONS = "int calls; char* __progname;" + "".join(f"int {name}(void) {{ return ++calls; }}" for name in NAMES)
USES = "".join(f"int {name}(void);" for name in NAMES) + f"""
extern int calls;
int printf(const char*, ...);
void* malloc(unsigned long);
int main(void) {{
  if (!malloc(32 << 20)) return 1;
  {"".join(f"{name}();" for name in NAMES)}
  printf("%d", calls);
}}"""


@pytest.mark.parametrize("library", ["libfarfence.so", "libfarfence-preload.so"])
def test_the_libraries_bind_no_such_name(library):
    symbols = execute(["nm", "-D", "--just-symbols", "--without-symbol-versions",
                       BUILD / "lib" / library]).stdout.split()
    assert "farfence_attach" in symbols and [name for name in symbols if not RESERVED.match(name)] == []


@pytest.mark.parametrize("place", ["executable", "library"])
def test_its_own_functions_are_called_by_the_program_alone(cluster, tmp_path, place):
    own = compile_c(tmp_path / "own", DEFINITIONS, "-fno-builtin", "-fPIC", "-shared" if place == "library" else "-c")
    assert cluster.run([compile_c(tmp_path / "program", USES, "-fno-builtin", own)]).stdout == str(len(NAMES))


def test_an_executable_may_have_the_addresses_of_libcs_functions(cluster, tmp_path):
    source = "#include <signal.h>\nint main(void) { return signal(SIGRTMAX, SIG_IGN) == SIG_ERR; }"
    cluster.run([compile_c(tmp_path / "large", source, "-fno-pie", "-no-pie", "-mcmodel=large")])
