// Ordinary ways of using memory, which need no donor while they fit the cache. The files beside this one have
// those that Java, Go and Python can have.
//
// Each program holds 16 MiB of data. To a line `HABIT STEPS SEED` on its standard input, it answers with the
// sum of all that it has read back, and the nanoseconds that the steps took. The sum depends only on the
// line.
#pragma once

namespace farfence::bench {

void answer_with_habits();

}  // namespace farfence::bench
