#pragma once

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <memory>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::cli {

// A lock whose file is removed when it is released.
class LockFile {
 public:
  // Waits for any other holder.
  static Result<std::unique_ptr<LockFile>> take(const std::filesystem::path& path) {
    for (;;) {
      Fd file(open(path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
      struct stat status{};
      if (!file || flock(file.get(), LOCK_EX) != 0 || fstat(file.get(), &status) != 0)
        return fail_errno("cannot use {}", path.parent_path().string());
      if (status.st_nlink != 0) return std::make_unique<LockFile>(path, std::move(file));
    }
  }

  LockFile(std::filesystem::path path, Fd locked) : path_(std::move(path)), file_(std::move(locked)) {}
  LockFile(const LockFile&) = delete;
  LockFile& operator=(const LockFile&) = delete;
  ~LockFile() { unlink(path_.c_str()); }

 private:
  std::filesystem::path path_;
  Fd file_;
};

}  // namespace farfence::cli
