#pragma once

namespace farfence::bench {

// From now on each page fault of this thread raises a signal as it begins, so the kernel does not sleep in
// the fault, and `on_fault` runs with its address. A software performance counter does that. One thread of a
// process may ask. False if the kernel refuses the counter.
bool nudge_at_faults(void (*on_fault)(const char* address));

}  // namespace farfence::bench
