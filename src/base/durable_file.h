#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/fd.h"
#include "base/result.h"

namespace farfence {

// After a crash the file has either the old text or the new.
inline Result<> save_durably(const std::filesystem::path& path, std::string_view text) {
  const std::string draft = path.string() + ".new";
  std::error_code ignored;  // The next step gives the cause.
  std::filesystem::create_directories(path.parent_path(), ignored);
  const Fd directory(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  unlink(draft.c_str());
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file) errno = ENOSPC;  // What a short write means.
  if (file && write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0 &&
      rename(draft.c_str(), path.c_str()) == 0 && fsync(directory.get()) == 0) {
    return {};
  }
  const Result<> failure = fail_errno("cannot save {}", path.string());
  unlink(draft.c_str());
  return failure;
}

}  // namespace farfence
