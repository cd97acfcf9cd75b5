#include "client/look_ahead/busy_memory.h"

#include <link.h>
#include <sys/auxv.h>

#include "client/attachment.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/preload/small_process.h"

extern "C" void* __libc_stack_end;

namespace farfence::client::look {
namespace {

constexpr size_t kRedZoneBytes = 128;

constinit std::atomic<bool> are_all_calls_seen = false;
constinit std::atomic<uint32_t> calls_under_way = 0;

bool brings_unseen_calls(const SystemCall& call) {
  if (is_from_loader(call)) return may_make_unseen_calls(call, SIZE_MAX);
  return (call.number == SYS_mmap || call.number == SYS_mprotect || call.number == SYS_pkey_mprotect) &&
         (call.arguments[2] & PROT_EXEC) != 0;
}

// Returns the bytes from its first argument on that a call may take away, which is SIZE_MAX if it has others.
size_t bytes_at_risk(const SystemCall& call) {
  switch (call.number) {
    case SYS_mmap:
      return (call.arguments[3] & MAP_FIXED) != 0 ? call.arguments[1] : 0;
    case SYS_mremap:
      return (call.arguments[3] & MREMAP_FIXED) != 0 ? SIZE_MAX : call.arguments[1];
    case SYS_munmap:
    case SYS_mprotect:
    case SYS_pkey_mprotect:
    case SYS_madvise:
      return call.arguments[1];
    case SYS_shmat:
      return call.arguments[1] != 0 ? SIZE_MAX : 0;
    default:
      return 0;
  }
}

}  // namespace

constinit BusyMemory::Range BusyMemory::static_data_;

void BusyMemory::start() {
  const auto note_executable = [](dl_phdr_info* object, size_t, void*) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const uintptr_t address = object->dlpi_addr + segment.p_vaddr;
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_W) != 0)
        static_data_ = {page_start(address), address + segment.p_memsz};
    }
    return 1;
  };
  // Linux guards only the file that it has started itself against writers.
  if (auxiliary_value(AT_BASE) != 0) for_each_object(note_executable, nullptr);
  are_all_calls_seen = !has_code_for_unseen_calls(SIZE_MAX);
}

std::optional<long> BusyMemory::serve_call(SystemCall& call, CallHandler serve) {
  if (are_all_calls_seen && brings_unseen_calls(call)) {
    ++calls_under_way;  // For good.
    await_present_looks();
    are_all_calls_seen = false;
  }
  const size_t bytes = bytes_at_risk(call);
  const Attachment* const attachment = current_attachment();
  if (bytes == 0 || !are_all_calls_seen || attachment == nullptr ||
      attachment->arena.pages_at(call.arguments[0], bytes))
    return serve(call);
  ++calls_under_way;
  bytes > kArenaBytes ? await_present_looks() : await_looks_at(call.arguments[0], bytes);
  const std::optional<long> served = serve(call);
  const long result = served ? *served : own_system_call(call.number, call.arguments);
  --calls_under_way;
  return result;
}

// glibc puts a thread's variables just above its stack, and Linux leaves a gap below the first thread's.
BusyMemory::BusyMemory(uintptr_t stack, uintptr_t thread_base)
    : variables_{page_start(thread_base - kRedZoneBytes), thread_base + 1},
      top_of_stack_(page_start(stack - kRedZoneBytes)) {
  constexpr size_t kLeastStackBytes = 16 << 10;
  constexpr size_t kGapBytes = 1 << 20;
  const auto first_threads_end = reinterpret_cast<uintptr_t>(__libc_stack_end);
  if (first_threads_end - stack < kGapBytes) stack_ = {top_of_stack_ - kPageBytes, first_threads_end};
  if (thread_base - stack < 4 * kLeastStackBytes) stack_ = {top_of_stack_, thread_base};
}

bool BusyMemory::has(uintptr_t page) const {
  return are_all_calls_seen && page - kWindowAddress >= kWindowBytes &&
         (stack_.has(page) || variables_.has(page) || static_data_.has(page));
}

bool BusyMemory::is_top_of_stack(uintptr_t page) const { return page - top_of_stack_ <= kPageBytes; }

bool BusyMemory::stays_readable(uintptr_t page) {
  return calls_under_way == 0 && is_readable(reinterpret_cast<const void*>(page));
}

}  // namespace farfence::client::look
