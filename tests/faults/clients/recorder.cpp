// recorder PREFIX ROLES PIECE_BYTES PIECES SEED [ATTACHMENT...]
//
// Allocates pieces until it has them all or one is refused, fills them, and says "ok". Then it obeys its
// input, and says "ok" to each line: "work" until the next line, "rest", "sweep" to read everything,
// "clean" to write back every dirty page, or "seal" for a lone thread to leave every page read-only. At the
// end of the input it sweeps once more. ROLES has a letter for each thread; see worker.h.
#include <sys/mman.h>

#include <deque>
#include <functional>
#include <iostream>
#include <thread>

#include "memory.h"
#include "worker.h"

namespace farfence::faults {
namespace {

Region allocate_region(size_t piece_bytes, size_t pieces, const History& history) {
  Region region{.piece_pages = piece_bytes / kPageBytes};
  while (region.pieces.size() < pieces) {
    Event event{.kind = Kind::allocate};
    void* address = nullptr;
    event.seen = allocate(piece_bytes, &address);
    history.add(event);
    if (event.seen != FARFENCE_OK) break;
    region.pieces.push_back(static_cast<std::byte*>(address));
  }
  return region;
}

// Dropping the threads stops them, and waits for them.
template <typename Task>
std::vector<std::jthread> start_all(std::deque<Worker>& workers, Task task) {
  std::vector<std::jthread> threads;
  for (Worker& worker : workers) {
    threads.emplace_back([&worker, task](const std::stop_token& stop) { task(worker, stop); });
  }
  return threads;
}

void run_all(std::deque<Worker>& workers, void (Worker::*task)()) {
  start_all(workers, [task](Worker& worker, const std::stop_token&) { (worker.*task)(); });
}

// Read-only pages leave when they are paged out, and the sweep cannot have them back until they are stored.
void clean(const Region& region, std::deque<Worker>& workers) {
  const auto protect = [&](int protection) {
    for (std::byte* piece : region.pieces) {
      FARFENCE_CHECK(mprotect(piece, region.piece_pages * kPageBytes, protection) == 0);
      FARFENCE_CHECK(madvise(piece, region.piece_pages * kPageBytes, MADV_PAGEOUT) == 0);
    }
  };
  protect(PROT_READ);
  run_all(workers, &Worker::sweep);
  protect(PROT_READ | PROT_WRITE);
}

void obey_input(const Region& region, std::deque<Worker>& workers) {
  std::vector<std::jthread> working;
  for (std::string line; std::cout << "ok\n" << std::flush && std::getline(std::cin, line);) {
    working.clear();
    if (line == "work") working = start_all(workers, std::mem_fn(&Worker::work));
    if (line == "sweep") run_all(workers, &Worker::sweep);
    if (line == "seal") run_all(workers, &Worker::seal);
    if (line == "clean") clean(region, workers);
  }
}

void record(std::span<char*> words) {
  const std::string prefix = words[0];
  const std::string_view roles = words[1];
  attach(words.subspan(5));
  catch_bus_errors();
  const History history(prefix + "main");
  const Region region = allocate_region(std::stoull(words[2]), std::stoull(words[3]), history);

  std::deque<Worker> workers;
  for (size_t index = 0; index < roles.size(); ++index) {
    workers.emplace_back(region, Role{roles[index]}, index, roles.size(), std::stoull(words[4]),
                         History(fmt::format("{}{}{}", prefix, roles[index], index)));
  }
  run_all(workers, &Worker::fill);
  obey_input(region, workers);
  run_all(workers, &Worker::sweep);
  for (const Worker& worker : workers) worker.finish();
  history.add({.kind = Kind::finished});
}

}  // namespace
}  // namespace farfence::faults

int main(int count, char** words) {
  FARFENCE_CHECK(count > 5);
  farfence::faults::record(std::span(words, count).subspan(1));
}
