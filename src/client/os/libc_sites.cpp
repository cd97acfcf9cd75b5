#include "client/os/libc_sites.h"

#include <link.h>

#include <bitset>
#include <cstring>

#include "client/os/byte_pairs.h"
#include "client/os/instructions.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"

namespace farfence::client {
namespace {

constexpr int kRax = 0;
constexpr int kRsi = 6;
constexpr int kMemory = 16;  // As if it were a register.
constexpr int kNoCall = -1;
constexpr uint8_t kBreakpoint = 0xcc;

// Leaves out the very ends, so that the bytes around a place may be read.
Code without_margins(Code code) {
  constexpr size_t kMargin = 32;
  return code.size() < 2 * kMargin ? Code() : code.subspan(kMargin, code.size() - (2 * kMargin));
}

// A register is given a constant, or what another holds.
struct Move {
  int to;
  std::optional<int> from;
  int constant = 0;
};

std::optional<Move> as_move(const Instruction& it) {
  if (it.map != Instruction::Map::plain) return std::nullopt;
  if ((it.opcode & ~7) == 0xb8) return Move{(it.opcode & 7) | (it.rex & 1) << 3, {}, it.immediate};
  if (it.is(0x8b)) return Move{it.reg(), it.rm_is_register() ? it.rm() : kMemory};
  if (!it.rm_is_register()) return std::nullopt;
  if (it.is(0x89)) return Move{it.rm(), it.reg()};
  if (it.is(0xc7) && it.reg() == 0) return Move{it.rm(), {}, it.immediate};
  if (it.is(0x31) && it.reg() == it.rm()) return Move{it.rm(), {}, 0};
  return std::nullopt;
}

// libc takes these by `mov` to %esi, or the private ones by `xor`. A call that this missed would be trapped.
bool is_priority_command(uint32_t command) {
  return command == FUTEX_LOCK_PI || command == FUTEX_UNLOCK_PI || command == FUTEX_TRYLOCK_PI;
}
bool is_private_priority_command(uint8_t command) {
  return command == FUTEX_LOCK_PI_PRIVATE || command == FUTEX_UNLOCK_PI_PRIVATE;
}

bool takes_priority_command(const Instruction& it) {
  constexpr int kXor = 6;
  if (it.is(0x80) && it.rm_is_register() && it.reg() == kXor)
    return is_private_priority_command(it.immediate);
  return it.is(0xb8 + kRsi) && is_priority_command(it.immediate);
}

using Numbers = std::bitset<512>;

bool has(const Numbers& numbers, uint32_t number) { return number < numbers.size() && numbers[number]; }

// Whether its bytes could be read as a `mov` of a wanted number, or as a priority command. Most functions
// need not be decoded.
bool may_have_wanted_call(Code function, const Numbers& wanted) {
  for (size_t at = 0; at + 1 + sizeof(uint32_t) <= function.size(); ++at) {
    uint32_t next = 0;
    std::memcpy(&next, &function[at + 1], sizeof next);
    const uint8_t byte = function[at];
    const bool is_move = byte >= 0xb8 && byte <= 0xc7;  // Its opcode, or the ModRM byte of its long form.
    if (is_move && has(wanted, next)) return true;
    if (byte == 0xb8 + kRsi && is_priority_command(next)) return true;
    if (byte == 0x80 && (next & 0xf8) == 0xf0 && is_private_priority_command(next >> 8)) return true;
  }
  return false;
}

// One function's calls, and what their numbers may be.
class CallFinder {
 public:
  CallFinder(Code function, const Numbers& wanted) : function_(function), wanted_(wanted) {
    wanted_in_.fill(kNoCall);
  }

  bool find(Sites& sites) {
    for (uint8_t* at = function_.data(); at < std::to_address(function_.end());) {
      const std::optional<Instruction> instruction = decode(at);
      if (!instruction || !follow(*instruction)) return false;
      at = instruction->end;
    }
    return std::ranges::all_of(std::span(calls_).first(call_count_), [&](const Call& call) {
      const int number = wanted_number(call);
      return number == kNoCall ||
             (!call.room.empty() && !is_entered(call.room.data(), call) && sites.add({call.room, number}));
    });
  }

 private:
  static constexpr size_t kMostBytes = 1 << 16;

  struct Call {
    uint8_t* instruction = nullptr;
    Code room;  // The instructions before it that a jump can replace, if there are any.
    Move to_rax{kRax, kMemory};
    const uint8_t* rax_is_set_at = nullptr;
    bool has_priority_command = false;
  };

  bool follow(const Instruction& it) {
    if (it.is_system_call()) {
      if (call_count_ == calls_.size() || function_.size() > kMostBytes) return false;
      next_.instruction = it.start;
      next_.room = room_before(it.start);
      calls_[call_count_++] = next_;
      next_.has_priority_command = false;
    }
    if (it.jump == Instruction::Jump::relative) note_jump(it);
    if (it.jump != Instruction::Jump::none || it.is_system_call()) movable_from_ = it.end;
    if (const std::optional<Move> move = as_move(it)) note_move(*move, it.start);
    next_.has_priority_command |= takes_priority_command(it);
    recent_starts_[instruction_count_++ % recent_starts_.size()] = it.start;
    return true;
  }

  // A thread exits in an endless loop, whose jump is never reached.
  void note_jump(const Instruction& it) {
    constexpr int kExitLoopBytes = 8;  // xor %edi, %edi; mov %edx, %eax; syscall; jmp
    const bool repeats_call =
        it.is(0xeb) && it.immediate == -kExitLoopBytes && it.start[-2] == 0x0f && it.start[-1] == 0x05;
    const size_t target = it.end + it.immediate - function_.data();
    if (target < jumped_to_.size() && !repeats_call) jumped_to_[target] = true;
  }

  void note_move(const Move& move, const uint8_t* at) {
    if (move.to == kRax) {
      next_.to_rax = move;
      next_.rax_is_set_at = at;
    }
    if (move.from) return;
    has_constant_[move.to] = true;
    ends_process_ |= move.constant == SYS_exit_group;
    if (has(wanted_, move.constant)) any_wanted_ = wanted_in_[move.to] = move.constant;
  }

  [[nodiscard]] Code room_before(uint8_t* call) const {
    for (size_t back = 1; back <= std::min(instruction_count_, recent_starts_.size()); ++back) {
      const Code room(recent_starts_[(instruction_count_ - back) % recent_starts_.size()], call);
      if (room.data() >= movable_from_ && room.size() >= Site::kLeastBytes) return room;
    }
    return {};
  }

  // Whether a jump leads past `first` and no further than the call.
  [[nodiscard]] bool is_entered(const uint8_t* first, const Call& call) const {
    for (const uint8_t* at = std::max<const uint8_t*>(first, function_.data()); at < call.instruction; ++at) {
      if (jumped_to_[at + 1 - function_.data()]) return true;
    }
    return false;
  }

  // It errs towards wanting the call.
  [[nodiscard]] int wanted_number(const Call& call) const {
    const auto [to, from, constant] = call.to_rax;
    int number = any_wanted_;
    if (!from) {
      const bool inherits_priority = constant == SYS_futex && call.has_priority_command;
      number = inherits_priority || has(wanted_, constant) ? constant : kNoCall;
    } else if (has_constant_[*from]) {
      number = wanted_in_[*from];
    }
    if (number == kNoCall && is_entered(call.rax_is_set_at, call)) number = any_wanted_;
    // An older `_exit` would end the thread if it failed to end the process.
    return number == SYS_exit && ends_process_ ? kNoCall : number;
  }

  Code function_;
  const Numbers& wanted_;

  // Of the whole function.
  std::array<Call, 32> calls_{};
  size_t call_count_ = 0;
  std::bitset<kMostBytes> jumped_to_;
  std::array<bool, kMemory + 1> has_constant_{};  // By register.
  std::array<int, kMemory + 1> wanted_in_{};
  int any_wanted_ = kNoCall;
  bool ends_process_ = false;

  // Of what came before the instruction at hand.
  Call next_;
  std::array<uint8_t*, 8> recent_starts_{};
  size_t instruction_count_ = 0;
  const uint8_t* movable_from_ = nullptr;
};

// For a `mov` of a register or a constant to %fs:kPendingMutexOffset, whose offset would be at this address.
Code store_with_offset_at(uint8_t* offset) {
  constexpr uint8_t kFs = 0x64;
  constexpr uint8_t kAbsolute = 0x25;
  uint8_t* start = offset - 5;
  uint8_t* end = offset + sizeof kPendingMutexOffset;
  if (start[0] != kFs || (start[1] & ~4) != 0x48 || (start[3] & 0xc7) != 4 || start[4] != kAbsolute ||
      std::memcmp(offset, &kPendingMutexOffset, sizeof kPendingMutexOffset) != 0)
    return {};
  if (start[2] == 0x89) return {start, end};
  if (start[2] == 0xc7) return {start, end + sizeof(int32_t)};
  return {};
}

// The start of .eh_frame_hdr, in the one encoding that linkers write.
struct UnwindingHeader {
  static constexpr std::array<uint8_t, 4> kUsualEncodings{1, 0x1b, 0x03, 0x3b};

  std::array<uint8_t, 4> encodings;
  int32_t frames;
  uint32_t count;
};

// The start of a function's entry in .eh_frame, in the usual encoding.
struct [[gnu::packed]] UnwindingEntry {
  uint32_t length;
  uint32_t common_part;
  int32_t start;  // From this field.
  uint32_t bytes;
};

Code segment_holding(const dl_phdr_info& object, uintptr_t address) {
  for (const ElfW(Phdr) & segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    const uintptr_t start = object.dlpi_addr + segment.p_vaddr;
    if (segment.p_type == PT_LOAD && address - start < segment.p_memsz)
      return {reinterpret_cast<uint8_t*>(start), segment.p_memsz};
  }
  return {};
}

bool lies_in(Code segment, std::span<const uint8_t> bytes) {
  return bytes.data() >= segment.data() && std::to_address(bytes.end()) <= std::to_address(segment.end());
}

// Or else null.
template <typename Record>
const Record* readable_in(Code segment, const uint8_t* address) {
  const auto* record = reinterpret_cast<const Record*>(address);
  return lies_in(segment, {address, sizeof(Record)}) && is_readable_whole(record) ? record : nullptr;
}

// An older linker puts constants and tables in the same segment, before the first function and after the
// last.
Code searched_part_of(const LoadedCode& object) {
  if (object.functions.empty() || !lies_in(object.code, {object.origin, 1}))
    return without_margins(object.code);
  const LoadedCode::Function& last = object.functions.back();
  const auto* entry = readable_in<UnwindingEntry>(object.tables, object.origin + last.unwinding);
  if (entry == nullptr) return without_margins(object.code);
  return {object.origin + object.functions.front().start, object.origin + last.start + entry->bytes};
}

}  // namespace

bool Sites::add(Site site) {
  if (count_ == sites_.size()) return false;
  sites_[count_++] = site;
  return true;
}

LoadedCode LoadedCode::in_object(const dl_phdr_info& object, uintptr_t address) {
  LoadedCode found{.code = segment_holding(object, address)};
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  const auto table = std::ranges::find(segments, PT_GNU_EH_FRAME, &ElfW(Phdr)::p_type);
  if (found.code.empty() || table == segments.end()) return found;

  found.origin = reinterpret_cast<uint8_t*>(object.dlpi_addr + table->p_vaddr);
  found.tables = segment_holding(object, object.dlpi_addr + table->p_vaddr);
  const auto* header = readable_in<UnwindingHeader>(found.tables, found.origin);
  if (header == nullptr || header->encodings != UnwindingHeader::kUsualEncodings) return found;
  const Code index(found.origin + sizeof *header, header->count * sizeof(Function));
  if (lies_in(found.tables, index) && are_readable(index))
    found.functions = {reinterpret_cast<const Function*>(index.data()), header->count};
  return found;
}

LoadedCode LoadedCode::holding(uintptr_t address) {
  struct Search {
    uintptr_t address;
    LoadedCode found;
  } search{address, {}};
  const auto look_in_object = [](dl_phdr_info* object, size_t, void* state) {
    auto& [wanted, found] = *static_cast<Search*>(state);
    found = in_object(*object, wanted);
    return found.code.empty() ? 0 : 1;
  };
  for_each_object(look_in_object, &search);
  return search.found;
}

LoadedCode LoadedCode::of_libc() { return holding(reinterpret_cast<uintptr_t>(find_in_libc("fork"))); }
LoadedCode LoadedCode::of_loader() { return holding(_r_debug.r_brk); }

LoadedCode LoadedCode::of_libpthread() {
  return is_libpthread_apart() ? holding(reinterpret_cast<uintptr_t>(find_in_libc("pthread_create")))
                               : LoadedCode();
}

// Only a function whose bounds are recorded, and which decodes to its very end, is trusted to hold no data.
bool LoadedCode::is_in_other_instruction(const uint8_t* address) const {
  const auto next = std::ranges::upper_bound(functions, address - origin, {}, &Function::start);
  if (next == functions.begin()) return false;
  uint8_t* at = origin + std::prev(next)->start;
  const uint8_t* record = origin + std::prev(next)->unwinding;
  const auto* entry = readable_in<UnwindingEntry>(tables, record);
  if (entry == nullptr) return false;
  const uint8_t* end = at + entry->bytes;
  if (record + offsetof(UnwindingEntry, start) + entry->start != at || address >= end || at < code.data() ||
      end > std::to_address(without_margins(code).end()))
    return false;
  while (at < end) {
    const std::optional<Instruction> instruction = decode(at);
    if (!instruction || (instruction->is_system_call() && instruction->end == address + 2)) return false;
    at = instruction->end;
  }
  return at == end;
}

std::string_view LoadedCode::notes_with(std::string_view bytes) const {
  struct Search {
    uintptr_t address;
    std::string_view bytes;
    std::string_view found;
  } search{reinterpret_cast<uintptr_t>(code.data()), bytes, {}};
  const auto look_in_object = [](dl_phdr_info* object, size_t, void* state) {
    auto& [address, wanted, found] = *static_cast<Search*>(state);
    if (segment_holding(*object, address).empty()) return 0;
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const std::string_view notes(reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr),
                                   segment.p_memsz);
      if (segment.p_type == PT_NOTE && !std::ranges::search(notes, wanted).empty()) found = notes;
    }
    return 1;
  };
  for_each_object(look_in_object, &search);
  return search.found;
}

Code LoadedCode::function_at(const uint8_t* address) const {
  const auto next = std::ranges::upper_bound(functions, address - origin, {}, &Function::start);
  return {next == functions.begin() ? code.data() : origin + std::prev(next)->start,
          next == functions.end() ? std::to_address(code.end()) : origin + next->start};
}

bool find_calls(const LoadedCode& libc, std::span<const int> numbers, Sites& sites) {
  Numbers wanted;
  for (const int number : numbers) wanted[number % wanted.size()] = true;
  Code function;
  return for_each_pair(searched_part_of(libc), 0x0f, 0x05, [&](const uint8_t* at) {
    if (!function.empty() && at <= &function.back()) return true;
    function = libc.function_at(at);
    return !may_have_wanted_call(function, wanted) || CallFinder(function, wanted).find(sites);
  });
}

bool has_breakpoint(const Site& site) {
  for (uint8_t* at = site.displaced.data(); at < std::to_address(site.displaced.end());) {
    const std::optional<Instruction> next = decode(at);
    if (!next || next->is(kBreakpoint)) return true;
    at = next->end;
  }
  return false;
}

Site entry_of(void* function) {
  auto* const start = static_cast<uint8_t*>(function);
  uint8_t* end = start;
  while (end < start + Site::kLeastBytes) {
    const std::optional<Instruction> next = decode(end);
    if (!next || next->jump != Instruction::Jump::none || next->is(kBreakpoint)) return {};
    end = next->end;
  }
  return {{start, end}};
}

bool find_pending_stores(const LoadedCode& libc, Sites& sites) {
  return for_each_pair(searched_part_of(libc), kPendingMutexOffset % 256, kPendingMutexOffset / 256,
                       [&](uint8_t* at) {
                         const Code store = store_with_offset_at(at);
                         return store.empty() || sites.add({store});
                       });
}

}  // namespace farfence::client
