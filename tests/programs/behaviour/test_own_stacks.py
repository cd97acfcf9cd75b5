"""A coroutine gives back the unused part of its stack, which is far."""

import mmap

import pytest

from local_cluster import execute

SOURCE = r"""
#include <alloca.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>

enum { kBytes = 16 << 20, kMargin = 256 };
static char* stack;
static int advice;

static void give_back(void) {
  char* volatile low = alloca(16);
  low = alloca(((uintptr_t)low & 4095) + 4096 - kMargin);
  if (madvise(stack, ((uintptr_t)low & ~(uintptr_t)4095) - (uintptr_t)stack, advice) == 0) puts("given back");
}

int main(int count, char** words) {
  static ucontext_t caller, coroutine;
  advice = atoi(words[count - 1]);
  stack = memset(mmap(0, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, kBytes);
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = stack, .ss_size = kBytes};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, give_back, 0);
  return swapcontext(&caller, &coroutine);
}
"""


@pytest.mark.parametrize("advice", [
    mmap.MADV_FREE,
    pytest.param(mmap.MADV_DONTNEED, marks=pytest.mark.known_bug("discard-of-own-stack-crashes", shows="status -11"))
], ids=["MADV_FREE", "MADV_DONTNEED"])
def test_it_goes_on(cluster, tmp_path, advice):
    program = tmp_path / "coroutine"
    execute(["gcc", "-xc", "-", "-Wl,-z,now", "-o", program], input=SOURCE)
    assert execute([program, str(advice)]).stdout == "given back\n"
    result = execute(["timeout", "20", *cluster.prefix(limit="32M", attach="at-once"), program, str(advice)],
                     check=False)
    assert result.stdout == "given back\n", f"it ended with status {result.returncode}"
