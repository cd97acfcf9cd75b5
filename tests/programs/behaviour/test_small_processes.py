"""A small process is not paged, and starts whatever Linux would. What it starts is far once it is large."""

import errno
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

import pytest

from cgroups import MemoryCgroup, made_or_skipped
from local_cluster import BUILD, Cluster, MiB, execute, wait_until
from machines import IO_URING_SETUP, faking
from test_cases import QUOTA, assert_passed, list_cases, run_cases
from test_loaded_code import compile_c
from test_static_children import static_program

FCNTL = 72
EARLY = BUILD / "tests/programs/early_behaviour"
LAUNCHERS = {"sh": ["sh", "-c", '"$@"; exit', "sh"], "bash": ["bash", "-c", '"$@" | cat', "bash"],
             "python": ["/usr/bin/python3", "-Sc", "import json, subprocess, sys; subprocess.run(sys.argv[1:])"]}
LARGE = f"heap = b'1' * {48 * MiB}; print('full', flush=True); input(); print(heap.count(b'1') >> 20)"
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture(scope="module")
def cluster():
    with Cluster(cache="64M", donor_size="1G") as cluster:
        yield cluster


def run_in_top(cluster, name):
    runs = json.loads(cluster.cli("top", "--json", "--interval=1ms").stdout)["runs"]
    return next((run for run in runs if run["name"] == name), None)


@pytest.mark.parametrize("case", list_cases(program=EARLY))
def test_case(cluster, case, tmp_path):
    assert_passed(run_cases(case, tmp_path, cluster.prefix(limit=QUOTA, wait="spin"), EARLY))


@needs_root
@pytest.mark.parametrize("launcher", LAUNCHERS)
def test_a_launcher_starts_what_it_can_natively(cluster, launcher, tmp_path):
    set_uid = shutil.copy("/usr/bin/id", tmp_path)
    shutil.chown(set_uid, "nobody")
    os.chmod(set_uid, 0o4755)
    with_a_ring = static_program(tmp_path, 'return syscall(425, 1, (char[120]){0}) < 0 || !write(1, "ring", 4);')
    for command in ([set_uid], [with_a_ring], ["unshare", "-U", "id"], ["sh", "-c", "ulimit -v 500000; /bin/echo ran"],
                    ["grep", "-E", "Seccomp|NoNewPrivs|Threads", "/proc/self/status"],
                    ["chroot", tmp_path, "/static"], ["su", "nobody", "-s", "/bin/sh", "-c", "mount --version"]):
        far = cluster.run([*LAUNCHERS[launcher], *command])
        assert (far.stdout, far.stderr) == (execute(command).stdout, "") and far.stdout


def test_sort_stays_small_for_the_buffer_with_which_it_reads_a_pipe(cluster):
    def status_under(prefix):
        sort = cluster.spawn([*prefix, "sort"])
        print("x" * 2**17, file=sort.stdin, flush=True)  # More than the pipe holds, so it has begun to read.
        return execute(["grep", "-E", "^(Name|Seccomp|Threads):", f"/proc/{sort.pid}/status"]).stdout

    assert status_under(cluster.prefix()) == status_under([])


def test_a_program_with_inline_calls_is_guarded_from_its_start(cluster, tmp_path):
    assert_passed(run_cases("EveryKindOfRing.*", tmp_path, cluster.prefix(limit=QUOTA), QUOTA_BYTES=str(QUOTA)))


def test_a_scripts_large_program_has_the_runs_terms_and_outlasts_a_restart(cluster):
    script = cluster.start([*LAUNCHERS["sh"], sys.executable, "-c", LARGE], name="nightly", limit="8M")
    assert script.stdout.readline() == "full\n"
    [large] = cluster.partitions("nightly")
    assert large["committed_bytes"] >= 48 * MiB and large["resident_bytes"] <= 8 * MiB
    run = run_in_top(cluster, "nightly")
    assert (run["processes"], run["unpaged_processes"]) == (2, 1) and run["local_bytes"] < 20 * MiB
    cluster.restart("host0")
    assert script.communicate("\n")[0] == "48\n"


def test_top_shows_what_a_static_program_keeps_local(cluster, tmp_path):
    """Its child has dropped the run's environment too."""
    hog = static_program(tmp_path, """
        if (argc == 1) return fork() ? pause() : execve(argv[0], (char*[]){"", "", 0}, 0);
        __builtin_memset(sbrk(40 << 20), 1, 40 << 20); write(1, "full\\n", 5); pause();""")
    assert cluster.start(["env", hog], name="hog").stdout.readline() == "full\n"
    assert 40 * MiB <= run_in_top(cluster, "hog")["local_bytes"] < 48 * MiB
    assert "LOCAL" in cluster.cli("top", "--interval=1ms").stdout


def test_a_small_process_keeps_its_run_open(cluster):
    script = cluster.start(["sh", "-c", "exec 3<&0; read line <&3 &"], name="detached")
    script.wait()
    cluster.run(["true"], name="later")
    wait_until(lambda: not run_in_top(cluster, "later"))
    assert run_in_top(cluster, "detached")["processes"] == 1
    script.stdin.close()
    wait_until(lambda: not run_in_top(cluster, "detached"))


@needs_root
def test_an_ordinary_users_script_has_no_filter_but_its_large_program_has(cluster):
    show = "grep -e NoNewPrivs -e Seccomp: /proc/self/status"
    large = f"import os; heap = b'1' * {32 * MiB}; os.system({show!r})"
    script = ["sh", "-c", f'{show}; /usr/bin/python3 -Sc "{large}"']
    with tempfile.TemporaryDirectory() as directory:  # That user may not be able to read the build.
        os.chmod(directory, 0o755)
        library = shutil.copy(BUILD / "lib/libfarfence-preload.so", directory)
        invitation = cluster.run(["printenv", "FARFENCE_RUN"], limit="8M").stdout.strip()
        result = execute(script, user="nobody", env={"LD_PRELOAD": library, "FARFENCE_RUN": invitation})
    assert result.stdout == execute(show.split()).stdout + "NoNewPrivs:\t1\nSeccomp:\t2\n"


def test_sigterm_ends_a_first_threads_wait_for_the_daemon(make_cluster):
    cluster = make_cluster()
    script = "import threading; print(flush=True); input(); threading.Thread().start()"
    program = cluster.spawn([*cluster.prefix(), "/usr/bin/python3", "-Sc", script], stderr=subprocess.STDOUT)
    program.stdout.readline()
    cluster.kill("host0")
    print(file=program.stdin, flush=True)
    assert "waiting for it" in program.stdout.readline()
    program.terminate()
    assert program.wait(30) == -signal.SIGTERM


@needs_root
def test_it_does_not_wait_for_a_socket_that_a_sandbox_hides(cluster):
    sandbox = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', cluster.socket().parent]
    result = cluster.run([*sandbox, sys.executable, "-c", LARGE], check=False, timeout=40)
    assert result.returncode == 126 and "does a sandbox hide it" in result.stderr


def test_what_it_starts_without_a_free_descriptor_stays_in_the_run(cluster):
    script = """import os, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (16, 16))
while os.open("/dev/null", os.O_RDONLY) < 15: pass
os.execv("/bin/cat", ["cat", "/proc/self/maps"])"""
    assert "libfarfence-preload" in cluster.run(["/usr/bin/python3", "-Sc", script]).stdout


def test_an_exec_is_refused_where_landlock_hides_the_library(cluster):
    script = """import ctypes, os, struct
libc, reading = ctypes.CDLL(None), 4
rules = libc.syscall(444, struct.pack("Q", reading), 8, 0)
if rules < 0: raise SystemExit("no Landlock")
for folder in "/usr", "/etc":
    libc.syscall(445, rules, 1, struct.pack("Qi", reading, os.open(folder, os.O_PATH)), 0)
assert libc.prctl(38, 1, 0, 0, 0) == 0 and libc.syscall(446, rules, 0) == 0
os.execv("/bin/sh", ["sh", "-c", "/bin/true; exit"])"""
    result = cluster.run(["/usr/bin/python3", "-Sc", script], check=False)
    if "no Landlock" in result.stderr:
        pytest.skip("needs Landlock")
    assert "refusing to run a program: /bin/sh could not load" in result.stderr


def test_its_heap_is_its_own_below_a_user_of_the_library(cluster, tmp_path):
    job = compile_c(tmp_path / "job", """
        #include <malloc.h>
        #include <sys/mman.h>
        int main(void) { return madvise(valloc(4096), 4096, MADV_DONTNEED); }""")
    driver = f"""import ctypes, subprocess, sys
assert ctypes.CDLL("{BUILD}/lib/libfarfence.so").farfence_attach(None) == 0
subprocess.run(sys.argv[1:], check=True)"""
    execute([sys.executable, "-c", driver, *cluster.prefix(), job], env=cluster.env())


def test_a_library_that_starts_first_may_fork_and_make_a_thread(cluster, tmp_path):
    first = compile_c(tmp_path / "first.so", """
        #include <pthread.h>
        #include <sys/wait.h>
        #include <unistd.h>
        static void* rest(void* unused) { for (;;) pause(); }
        __attribute__((constructor)) static void start(void) {
          if (fork() == 0) _exit(0);
          wait(0);
          pthread_create(&(pthread_t){0}, 0, rest, 0);
        }""", "-shared", "-fPIC", "-Wl,-z,initfirst")
    script = f"LD_PRELOAD=$LD_PRELOAD:{first} grep Threads /proc/self/status"
    assert cluster.run(["sh", "-c", script]).stdout == "Threads:\t3\n"


@pytest.mark.parametrize("attach", ["late", "at-once"])
def test_a_break_beside_the_executable_is_refused_with_the_remedy(cluster, tmp_path, attach):
    program = compile_c(tmp_path / "lisp", """
        #include <unistd.h>
        int main(void) {
          void* before = sbrk(0);
          return brk((void*)0x50000000) == 0 ? 0 : sbrk(0) == before ? 7 : 1;
        }""", "-no-pie")
    result = cluster.run([program], attach=attach, check=False)
    assert result.returncode == 7 and "--heap local" in result.stderr
    cluster.run([program], heap="local")


def test_an_early_mapping_that_was_once_protected_grows_into_far_memory(cluster, tmp_path):
    program = compile_c(tmp_path / "grower", """
        #define _GNU_SOURCE
        #include <sys/mman.h>
        int main(void) {
          void* early = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
          mprotect(early, 1 << 20, PROT_READ);
          mprotect(early, 1 << 20, PROT_READ | PROT_WRITE);
          return mremap(early, 1 << 20, 256 << 20, MREMAP_MAYMOVE) == MAP_FAILED ? 7 : 0;
        }""")
    assert cluster.run([program], commit_limit="64M", check=False).returncode == 7, "it is local"


GROWER = """
    #define _GNU_SOURCE
    #include <errno.h>
    #include <stdio.h>
    #include <sys/mman.h>
    #include <sys/wait.h>
    #include <unistd.h>
    enum { SIZE = 1 << 16, WRITABLE = PROT_READ | PROT_WRITE };
    int main(void) {
      char* early = mmap(0, SIZE, WRITABLE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      early[SIZE - 1] = 7;
      %s;
      char* grown = mremap(early, SIZE, 2 * SIZE, MREMAP_MAYMOVE);
      if (grown == MAP_FAILED) return !printf("error %%d", errno);
      fputs((long)grown >> 40 == 0x68 ? "" : "it is local", stderr);
      int ends[2], status = pipe(ends);
      for (char* half = grown; half < grown + 2 * SIZE; half += SIZE) {
        printf("readable %%zd, ", write(ends[1], half, 1));
        printf("writable %%d, locked %%d; ", getentropy(half, 1), msync(half, SIZE, MS_INVALIDATE));
      }
      mprotect(grown, SIZE, PROT_READ);
      if (fork() == 0) _exit(write(ends[1], grown, 1) < 0 ? 1 : grown[SIZE - 1]);
      wait(&status);
      printf("it has %%d, and its child %%d", grown[SIZE - 1], status);
    }"""


@pytest.mark.parametrize("change", [
    "mprotect(early, SIZE, PROT_READ)", "mprotect(early, SIZE, PROT_NONE)", "mprotect(early, 4096, PROT_READ)",
    "mlock(early, SIZE)", "mlock(early, SIZE); munlock(early, SIZE)", "madvise(early, SIZE, MADV_SEQUENTIAL)",
    "mlock(early + 1, SIZE - 1)", "madvise(early, SIZE, MADV_WIPEONFORK)", "madvise(early + 4096, 4096, MADV_DONTFORK)",
    *(pytest.param(change, marks=pytest.mark.known_bug("small-processes-heap-stays-local", shows="it is local"))
      for change in ("madvise(early, SIZE, MADV_DONTFORK)", "mlock(early, SIZE); mprotect(early, SIZE, PROT_NONE)",
                     "madvise(early + 4096, 4096, MADV_DONTFORK); madvise(early, SIZE, MADV_DOFORK)"))])
def test_it_keeps_its_protection_lock_and_advice_as_it_grows(cluster, tmp_path, change):
    program = compile_c(tmp_path / "grower", GROWER % change)
    result = cluster.run([program])
    output = result.stdout
    assert output == execute([program]).stdout
    assert not result.stderr


@pytest.mark.parametrize("case", ["AsItAttachesAndForks", "AsItsChildPages"])
def test_its_holes_stay_empty_under_a_filter_too(cluster, tmp_path, case):
    prefix = [*faking(IO_URING_SETUP, error=errno.EPERM), *cluster.prefix(limit=QUOTA)]
    result = run_cases(f"Small.ItsHolesStayEmpty{case}", tmp_path, prefix, EARLY)
    assert "is_vacant" not in result.stdout, "a hole was filled"
    assert_passed(result)


def test_what_a_child_maps_in_place_of_one_that_it_lacks_stays_shared(cluster, tmp_path):
    cluster.run([compile_c(tmp_path / "child", """
        #define _GNU_SOURCE
        #include <sys/mman.h>
        #include <sys/wait.h>
        #include <unistd.h>
        enum { SIZE = 1 << 16, WRITABLE = PROT_READ | PROT_WRITE };
        int main(void) {
          char *early = mmap(0, SIZE, WRITABLE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), saved = 0;
          int file = memfd_create("data", 0), status = ftruncate(file, 2 * SIZE);
          madvise(early, SIZE, MADV_DONTFORK);
          if (fork() != 0) return wait(&status) < 0 || status != 0;
          mmap(early, SIZE, WRITABLE, MAP_SHARED | MAP_FIXED_NOREPLACE, file, 0);
          *(char*)mremap(early, SIZE, 2 * SIZE, MREMAP_MAYMOVE) = 7;
          return read(file, &saved, 1) != 1 || saved != 7;
        }""")])


def test_hundreds_of_tiny_mappings_leave_it_small(cluster):
    script = ("import mmap; kept = [mmap.mmap(-1, 4096, mmap.MAP_PRIVATE) for _ in range(300)];"
              "print(open('/proc/self/status').read())")
    assert "Threads:\t1\n" in cluster.run(["/usr/bin/python3", "-Sc", script]).stdout


@pytest.mark.parametrize("command", [fcntl.F_SETSIG, fcntl.F_GETSIG])
def test_exec_leaks_no_descriptor_under_a_filter_on_fcntl(cluster, command):
    listing = [*faking(FCNTL, command, errno.EPERM), "env", "env", "ls", "/proc/self/fd"]
    assert cluster.run(listing).stdout == execute(listing).stdout


@needs_root
def test_what_it_starts_after_setegid_does_not_leave_the_run_in_silence(cluster):
    script = "import os; os.setegid(4101); os.execvp('true', ['true'])"
    assert cluster.run(["/usr/bin/python3", "-Sc", script]).stderr.count("its heap stays local") == 1


def test_many_small_heaps_do_not_overfill_a_cgroup(tmp_path):
    workers = compile_c(tmp_path / "workers", """
        #include <stdlib.h>
        #include <sys/wait.h>
        #include <unistd.h>
        int main(void) {
          for (int worker = 0, status; worker < 48; ++worker) {
            int filled[2];
            if (pipe(filled) == 0 && fork() == 0) {  /* The next begins once this one is full. */
              close(filled[1]);
              if (read(filled[0], &status, 1) == 1) continue;
              return 1;
            }
            volatile char* heap = malloc(7 << 20);
            for (int at = 0; at < 7 << 20; at += 4096) heap[at] = 1;
            return write(filled[1], "", 1) != 1 || wait(&status) < 0 || status != 0;
          }
        }""")
    with made_or_skipped(MemoryCgroup, 288) as cgroup, Cluster(cache="32M", donor_size="1G") as cluster:
        result = execute([*cluster.prefix(), workers], preexec_fn=cgroup.enter, check=False, timeout=120)
        assert (cgroup.kills(), result.returncode) == (0, 0)
