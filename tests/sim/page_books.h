// A daemon's books of a process's pages, held against what the kernel has mapped.
#pragma once

namespace farfence::sim {

class Service;

// After each step of the daemon.
void check_page_books(const Service& service);

}  // namespace farfence::sim
