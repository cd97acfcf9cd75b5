#include "client/preload/executable.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/stat.h>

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

  [[nodiscard]] long error() const { return std::min(fd_, 0L); }
  // What the file is too short for reads as zeros.
  template <typename T>
  [[nodiscard]] T read(uint64_t offset) const {
    T value{};
    sys(SYS_pread64, fd_, &value, sizeof value, offset);
    return value;
  }

 private:
  long fd_;
};

bool is_glibc_loader(const char* path) {
  struct stat file{};
  struct stat loader{};
  return sys(SYS_stat, path, &file) == 0 && sys(SYS_stat, kGlibcLoader, &loader) == 0 &&
         file.st_dev == loader.st_dev && file.st_ino == loader.st_ino;
}

bool needs_a_library(const File& file, const Elf64_Phdr& dynamic) {
  for (uint64_t offset = 0; offset < dynamic.p_filesz; offset += sizeof(Elf64_Dyn)) {
    const auto tag = file.read<Elf64_Dyn>(dynamic.p_offset + offset).d_tag;
    if (tag == DT_NEEDED || tag == DT_NULL) return tag == DT_NEEDED;
  }
  return false;
}

const char* elf_problem(const char* path, const File& file, const struct stat& status) {
  const auto header = file.read<Elf64_Ehdr>(0);
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
    return "is not an x86-64 program";
  if ((status.st_mode & S_ISUID) != 0) return "is set-uid";
  if ((status.st_mode & S_ISGID) != 0 && (status.st_mode & S_IXGRP) != 0) return "is set-gid";
  if (sys(SYS_getxattr, path, "security.capability", nullptr, 0) > 0) return "has file capabilities";
  Elf64_Phdr interpreter{};
  Elf64_Phdr dynamic{};
  for (unsigned i = 0; i < header.e_phnum && (interpreter.p_type == PT_NULL || dynamic.p_type == PT_NULL);
       ++i) {
    const auto segment = file.read<Elf64_Phdr>(header.e_phoff + (i * sizeof(Elf64_Phdr)));
    if (segment.p_type == PT_INTERP) interpreter = segment;
    if (segment.p_type == PT_DYNAMIC) dynamic = segment;
  }
  if (interpreter.p_type == PT_NULL) return is_glibc_loader(path) ? nullptr : "is statically linked";
  auto loader = file.read<FirstBytes>(interpreter.p_offset);
  loader.back() = '\0';
  if (!std::string_view(loader.data()).ends_with("/ld-linux-x86-64.so.2")) return "does not use glibc";
  // Such as Go's without cgo. It would load ours, but map its heap with calls of its own.
  return needs_a_library(file, dynamic) ? nullptr : "links no library, like a static program";
}

// Cuts the line short after the interpreter's path, and returns that.
const char* interpreter_in(FirstBytes& line) {
  line.back() = '\0';
  char* path = line.data() + 2;
  path += std::strspn(path, " \t");
  path[std::strcspn(path, " \t\n")] = '\0';
  return path;
}

Message refusal(const char* path, Words problem) {
  return Message({path, " "}).append(problem).append({", so its memory cannot be made far"});
}

}  // namespace

std::optional<Message> why_not_preloadable(const char* path) {
  FirstBytes script{};
  for (int scripts = 0; scripts <= kMaxScripts; ++scripts) {
    struct stat status{};
    if (sys(SYS_stat, path, &status) < 0 || !S_ISREG(status.st_mode)) break;
    if (sys(SYS_faccessat2, AT_FDCWD, path, X_OK, AT_EACCESS) < 0) break;
    const File file(path);
    if (file.error() < 0) return refusal(path, {"cannot be examined (", cause_of(file.error()), ")"});

    const auto start = file.read<FirstBytes>(0);
    const std::string_view magic(start.data(), start.size());
    if (magic.starts_with(ELFMAG)) {
      if (const char* problem = elf_problem(path, file, status)) return refusal(path, {problem});
    }
    if (!magic.starts_with("#!")) break;
    script = start;
    path = interpreter_in(script);
  }
  return std::nullopt;
}

}  // namespace farfence::client
