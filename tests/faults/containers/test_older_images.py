"""An image with an older glibc, whose program does not load libpthread by itself."""

import os
import shutil

import pytest

from engines import Runc, annotations_of, make_image
from local_cluster import BUILD, execute
from runs import next_line

RELEASE = os.environ.get("FARFENCE_GLIBC")
SOURCE = r"""
#include <gnu/libc-version.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>

int main(int count, char** words) {
  char* no_environment[] = {NULL};
  if (count > 1) execle(words[0], words[0], NULL, no_environment);
  volatile int* pages = malloc(96 << 20);
  for (int page = 0; page < 96 << 8; ++page) pages[page << 10] = page;
  int status = 0;
  if (fork() != 0 && wait(&status) > 0) puts(gnu_get_libc_version());
  for (int page = 0; page < 96 << 8; ++page) status |= pages[page << 10] != page;
  return status != 0;
}
"""
WAITS = """
#include <stdio.h>

int main(void) {
  puts("ready");
  fflush(stdout);
  getchar();
}
"""


def image_with(source, root):
    sysroot = BUILD / f"glibc-{RELEASE}/x86_64-conda-linux-gnu/sysroot"
    image = make_image(root, "/bin/busybox")
    execute(["gcc", "-xc", "-", f"--sysroot={sysroot}", f"-B{sysroot}/usr/lib64", f"-L{sysroot}/usr/lib64", "-o",
             image / "bin/program"], input=source)
    (image / "lib64").mkdir()
    for library in "ld-linux-x86-64.so.2", "libc.so.6", "libpthread.so.0":
        shutil.copy(sysroot / "lib64" / library, image / "lib64")
    return image


@pytest.mark.skipif(RELEASE is None, reason="run `scripts/test older_glibc`")
def test_it_is_paged_through_exec_and_fork(rig, tmp_path):
    image = image_with(SOURCE, tmp_path)
    with Runc(rig) as runc:
        result = runc.run(image, ["/bin/program", "again"], annotations_of(limit="8M"), memory_mib=64)
    assert (result.stdout, result.stderr) == (f"{RELEASE}\n", "")


@pytest.mark.skipif(RELEASE != "2.28", reason="run `scripts/test older_glibc`")
@pytest.mark.known_bug("static-exec-fails-under-older-glibc", shows="it did not start: .*must name libpthread")
def test_a_health_check_may_go_through_a_static_program(rig, tmp_path):
    image = image_with(WAITS, tmp_path)
    with Runc(rig) as runc:
        service = runc.start(image, ["/bin/program"], annotations_of(limit="8M"))
        assert next_line(service) == "ready"
        check = runc.call("exec", service.name, "busybox", "env", "/bin/program", input="", check=False)
    assert check.stdout == "ready\n", f"it did not start: {check.stderr}"
