#include "base/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <mutex>
#include <new>

#include "base/fd.h"
#include "base/geometry.h"

namespace farfence {

namespace {

std::mutex stock_mutex;
std::span<std::byte> stock;

}  // namespace

Mapping::Stock::Stock(size_t bytes) {
  if (rlimit addresses{};
      bytes == 0 || getrlimit(RLIMIT_AS, &addresses) != 0 || addresses.rlim_cur != RLIM_INFINITY)
    return;
  Mapping whole = zeroed(bytes);
  const std::lock_guard lock(stock_mutex);
  std::swap(stock, whole.bytes_);
}

Mapping::Stock::~Stock() {
  Mapping rest;
  const std::lock_guard lock(stock_mutex);
  rest.bytes_ = std::exchange(stock, {});
}

Mapping::Mapping(void* address, size_t size) : bytes_(static_cast<std::byte*>(address), size) {
  madvise(address, size, MADV_DONTDUMP);
}

Mapping::~Mapping() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

Mapping Mapping::zeroed(size_t size) {
  const size_t whole_pages = (size + kPageBytes - 1) / kPageBytes * kPageBytes;
  if (const std::lock_guard lock(stock_mutex); whole_pages <= stock.size()) {
    Mapping taken;
    taken.bytes_ = std::exchange(stock, stock.subspan(whole_pages)).first(size);
    return taken;
  }
  void* address =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  madvise(address, size, MADV_NOHUGEPAGE);  // Sparse tables would swell 512-fold.
  return {address, size};
}

Mapping Mapping::reserved(size_t size) {
  void* address = mmap(nullptr, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) throw std::bad_alloc();
  return {address, size};
}

Result<Mapping> Mapping::shared(int fd, size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE, fd, 0);
  if (address == MAP_FAILED) return fail_errno("cannot map {} bytes", size);
  return Mapping(address, size);
}

Result<Mapping> Mapping::file(const std::filesystem::path& path, size_t size) {
  const Fd fd(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!fd) return fail_errno("cannot open {}", path.string());
  const auto wanted = static_cast<off_t>(size);
  if (lseek(fd.get(), 0, SEEK_END) < wanted && ftruncate(fd.get(), wanted) != 0) {
    return fail_errno("cannot grow {}", path.string());
  }
  return shared(fd.get(), size);
}

bool back_memory(std::span<std::byte> range) {
  const size_t into_page = reinterpret_cast<uintptr_t>(range.data()) % kPageBytes;
  return madvise(range.data() - into_page, range.size() + into_page, MADV_POPULATE_WRITE) == 0;
}

}  // namespace farfence
