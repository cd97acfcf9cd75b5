/* Fills 256 MiB of far memory, and looks up a few entries with one hint. */
#include <farfence.h>
#include <inttypes.h>
#include <stdio.h>

int main(void) {
  const farfence_options options = {.name = "squares", .limit_bytes = 32 << 20};
  if (farfence_attach(&options) != FARFENCE_OK) {
    fprintf(stderr, "%s\n", farfence_attach_failure());
    return 1;
  }

  const size_t count = 32 << 20;
  void* memory = NULL;
  const farfence_error error = farfence_allocate(count * sizeof(uint64_t), &memory);
  if (error != FARFENCE_OK) {
    fprintf(stderr, "%s\n", farfence_error_message(error));
    return 1;
  }
  uint64_t* squares = memory;
  for (uint64_t i = 0; i < count; ++i) squares[i] = i * i;

  const void* wanted[] = {&squares[3000000], &squares[4000000]};
  farfence_fetch(wanted, 2); /* Both misses share one wait. */
  printf("%" PRIu64 "\n", squares[3000000] + squares[4000000]);

  farfence_free(memory, count * sizeof(uint64_t));
  return 0;
}
