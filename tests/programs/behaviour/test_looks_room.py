"""Under `--commit touch`, only the program's own writes take room."""

from local_cluster import MiB, wait_until
from polling_cluster import PollingCluster
from test_loaded_code import compile_c
from test_looks import explained, finish

# It writes each batch's answers to a new segment, and then gives that back. Its place is in static data, which a
# look reads from an old copy.
SEGMENTS = r"""
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>

enum { SEGMENT = 4 << 20, WORDS = 4 << 20, BATCHES = 400 };
uint64_t *table, *answers;

__attribute__((noinline)) void query(uint64_t seed, int number) {
  uint64_t sum = 0;
  for (int key = 0; key < 8; ++key) sum += table[((seed = seed * 6364136223846793005u + 1) >> 33) % WORDS];
  answers[number] = sum;
}

int main(void) {
  char* log = mmap(0, (BATCHES + 1) * 2L * SEGMENT, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  log += -(uintptr_t)log % SEGMENT;
  table = malloc(WORDS * sizeof *table);
  for (size_t i = 0; i < WORDS; ++i) table[i] = i;
  do {
    for (size_t batch = 0; batch < BATCHES; ++batch) {
      answers = (uint64_t*)(log + batch * 2 * SEGMENT);
      for (int i = 0; i < 20; ++i) query(random(), i);
      if (madvise(answers, SEGMENT, MADV_DONTNEED) != 0) return 2;
    }
    puts("idle");
    fflush(stdout);
  } while (getchar() != EOF);
}"""


def test_a_look_takes_no_room_for_a_segment_that_was_given_back(tmp_path):
    with PollingCluster(cache="64M", donor_size="2G") as cluster:
        program = cluster.start([compile_c(tmp_path / "segments", SEGMENTS, "-O2")], name="segments", reserve=8 * MiB,
                                limit=8 * MiB, commit="touch", commit_limit=128 * MiB, look_ahead=True)

        def has_looked_enough():
            assert program.stdout.readline() == "idle\n", f"it ended with {program.wait(10)}"
            if explained(cluster, program, "segments")["looks"]["made"] > 2000:
                return True
            print(file=program.stdin, flush=True)

        wait_until(has_looked_enough, timeout=120)
        assert cluster.partitions("segments")[0]["committed_bytes"] <= 64 * MiB
        finish(program)
