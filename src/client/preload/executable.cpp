#include "client/preload/executable.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

#include "client/os/byte_pairs.h"
#include "client/traps/call_filter.h"

namespace farfence::client {
namespace {

constexpr int kMaxScripts = 5;  // The kernel follows no more.
constexpr const char* kGlibcLoader = "/lib64/ld-linux-x86-64.so.2";

using FirstBytes = std::array<char, 256>;  // All that the kernel reads of a #! line.

class File {
 public:
  explicit File(const char* path) : fd_(sys(SYS_open, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK)) {}
  File(const File&) = delete;
  // Closing, now or at exec, would drop the process's record locks on the file. So a locked one stays open.
  ~File() {
    if (fd_ < 0) return;
    struct flock lock{.l_type = F_WRLCK};
    if (sys(SYS_fcntl, fd_, F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) {
      sys(SYS_fcntl, fd_, F_SETFD, 0);
    } else {
      sys(SYS_close, fd_);
    }
  }

  [[nodiscard]] long error() const { return error_; }
  // What the file is too short for reads as zeros.
  template <typename T>
  [[nodiscard]] T read(uint64_t offset) const {
    T value{};
    if (error_ == 0) error_ = std::min(sys(SYS_pread64, fd_, &value, sizeof value, offset), 0L);
    return value;
  }
  [[nodiscard]] Elf64_Phdr read_segment(const Elf64_Ehdr& header, unsigned index) const {
    return read<Elf64_Phdr>(header.e_phoff + (index * sizeof(Elf64_Phdr)));
  }

 private:
  long fd_;
  mutable long error_ = std::min(fd_, 0L);  // The first.
};

Prospect unpaged(Prospect::Kind kind, const char* path, Words problem) {
  Prospect prospect{kind, Message({path, " "})};
  prospect.reason.append(problem).append({", so its memory cannot be made far"});
  return prospect;
}

// Whether exec would meet this error too. Others may come from a sandbox.
bool is_about_the_path(long result) {
  return std::ranges::count(std::array{ENOENT, EACCES, ENOTDIR, ELOOP, ENAMETOOLONG}, -result) != 0;
}

bool will_last(long error) { return is_about_the_path(error) || error == -EPERM; }

Prospect unexamined(const char* path, long error) {
  Prospect prospect = unpaged(Prospect::Kind::refused, path, {"cannot be examined (", cause_of(error), ")"});
  prospect.is_for_now = !will_last(error);
  return prospect;
}

bool needs_a_library(const File& file, const Elf64_Phdr& dynamic) {
  for (uint64_t offset = 0; offset < dynamic.p_filesz; offset += sizeof(Elf64_Dyn)) {
    const auto tag = file.read<Elf64_Dyn>(dynamic.p_offset + offset).d_tag;
    if (tag == DT_NEEDED || tag == DT_NULL) return tag == DT_NEEDED;
  }
  return false;
}

// Whether the `syscall` that ends this code comes straight after the number of a call that is never caught.
bool ends_in_harmless_call(std::span<const uint8_t> code) {
  struct [[gnu::packed]] {
    uint8_t opcode;
    uint32_t number;
    uint16_t call;
  } last{};
  constexpr uint8_t kMoveToEax = 0xb8;
  if (code.size() >= sizeof last) std::memcpy(&last, code.last(sizeof last).data(), sizeof last);
  return last.opcode == kMoveToEax && std::ranges::count(kProcessCalls, uint32_t{last.number}) == 0;
}

// Whether the filter would take one of its calls for that of a paged program that it descends from.
bool has_guarded_site(const File& file, const Elf64_Ehdr& header, uint64_t file_bytes) {
  using Piece = std::array<uint8_t, 4096>;
  if (header.e_type != ET_EXEC) return false;
  const bool has_further_filters = count_own_filters() > 1;
  for (unsigned i = 0; i < header.e_phnum; ++i) {
    const Elf64_Phdr segment = file.read_segment(header, i);
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    if (!has_further_filters && segment.p_vaddr + segment.p_filesz < kLowCodeEnd) continue;
    const uint64_t bytes = std::min(segment.p_filesz, file_bytes);
    for (uint64_t offset = 0; offset < bytes; offset += sizeof(Piece) - 1) {
      auto piece = file.read<Piece>(segment.p_offset + offset);
      const auto code = std::span(piece).first(std::min(piece.size(), bytes - offset));
      const uintptr_t address = segment.p_vaddr + offset;
      const auto is_free = [&](uintptr_t site) {
        return site < kLowCodeEnd &&
               (ends_in_harmless_call(code.first(site - address)) || !is_site_guarded(site));
      };
      if (!for_each_call_site(code, address, is_free)) return true;
    }
  }
  return false;
}

// A privilege that the caller has already, as root has that of `su`, does not make the loader ignore the
// preload library. But any may cost a static program the legacy layout.
const char* privilege_of(const struct stat& status, bool has_capabilities, bool is_static) {
  const auto counts = [&](long own_id, long its_id) {
    return is_static || own_id != its_id || do_ids_differ();
  };
  constexpr mode_t kSetGid = S_ISGID | S_IXGRP;
  if ((status.st_mode & S_ISUID) != 0 && counts(sys(SYS_getuid), status.st_uid)) return "is set-uid";
  if ((status.st_mode & kSetGid) == kSetGid && counts(sys(SYS_getgid), status.st_gid)) return "is set-gid";
  return has_capabilities && counts(sys(SYS_getuid), 0) ? "has file capabilities" : nullptr;
}

Prospect examine_elf(const char* path, const File& file, const struct stat& status) {
  const auto refused = [&](const char* problem) { return unpaged(Prospect::Kind::refused, path, {problem}); };
  const auto header = file.read<Elf64_Ehdr>(0);
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
    return refused("is not an x86-64 program");
  Elf64_Phdr interpreter{};
  Elf64_Phdr dynamic{};
  for (unsigned i = 0; i < header.e_phnum && (interpreter.p_type == PT_NULL || dynamic.p_type == PT_NULL);
       ++i) {
    const Elf64_Phdr segment = file.read_segment(header, i);
    if (segment.p_type == PT_INTERP) interpreter = segment;
    if (segment.p_type == PT_DYNAMIC) dynamic = segment;
  }
  // If a sandbox hides them, the worst is a program that is not paged, and that a trap may kill.
  const long capabilities = sys(SYS_getxattr, path, "security.capability", nullptr, 0);
  if (const char* privilege = privilege_of(status, capabilities > 0, interpreter.p_type == PT_NULL))
    return refused(privilege);
  if (interpreter.p_type == PT_NULL) {
    if (is_same_file(path, kGlibcLoader)) return {};
    if (has_guarded_site(file, header, status.st_size))
      return refused(
          "is statically linked, with a system call above 512 MiB or at the same address as a paged "
          "ancestor's");
    return unpaged(Prospect::Kind::local, path, {"is statically linked"});
  }
  auto loader = file.read<FirstBytes>(interpreter.p_offset);
  loader.back() = '\0';
  if (!std::string_view(loader.data()).ends_with("/ld-linux-x86-64.so.2"))
    return refused("does not use glibc");
  // Such as Go's without cgo. It would load ours, but map its heap with calls of its own.
  if (!needs_a_library(file, dynamic)) return refused("links no library, like a static program");
  return {.loader = decltype(Prospect::loader)({loader.data()})};
}

// Cuts the line short after the interpreter's path, and returns that.
const char* interpreter_in(FirstBytes& line) {
  line.back() = '\0';
  char* path = line.data() + 2;
  path += std::strspn(path, " \t");
  path[std::strcspn(path, " \t\n")] = '\0';
  return path;
}

}  // namespace

Prospect examine_program(const char* path) {
  FirstBytes script{};
  for (int scripts = 0; scripts <= kMaxScripts; ++scripts) {
    struct stat status{};
    const long found = sys(SYS_stat, path, &status);
    if (found < 0 && !is_about_the_path(found)) return unexamined(path, found);
    if (!S_ISREG(status.st_mode) || is_about_the_path(sys(SYS_faccessat2, AT_FDCWD, path, X_OK, AT_EACCESS)))
      break;

    const File file(path);
    const auto start = file.read<FirstBytes>(0);
    const std::string_view magic(start.data(), start.size());
    if (magic.starts_with(ELFMAG)) {
      const Prospect prospect = examine_elf(path, file, status);
      if (file.error() == 0) return prospect;
    }
    if (file.error() < 0) return unexamined(path, file.error());
    if (!magic.starts_with("#!")) break;
    script = start;
    path = interpreter_in(script);
  }
  return {};
}

bool do_ids_differ() { return sys(SYS_getuid) != sys(SYS_geteuid) || sys(SYS_getgid) != sys(SYS_getegid); }

// Only `access` leaves out the capabilities that exec will drop, and only opening meets Landlock's rules.
long loaders_error_for(const char* library) {
  if (const long result = sys(SYS_access, library, R_OK); result < 0) return result;
  const long error = File(library).error();
  return will_last(error) ? error : 0;
}

bool is_script(const char* path) { return File(path).read<std::array<char, 2>>(0) == std::array{'#', '!'}; }

bool is_same_file(const char* path, const char* other_path) {
  struct stat file{};
  struct stat other{};
  return sys(SYS_stat, path, &file) == 0 && sys(SYS_stat, other_path, &other) == 0 &&
         file.st_dev == other.st_dev && file.st_ino == other.st_ino;
}

}  // namespace farfence::client
