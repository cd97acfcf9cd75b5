#include "crypto/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <cctype>

#include "base/fd.h"

namespace farfence {
namespace {

constexpr size_t kMaxFileBytes = 1024;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

Result<Key> create_key_file(const std::filesystem::path& path) {
  const auto key = random_value<Key>();
  const std::string text = fmt::format("{:02x}\n", fmt::join(key, ""));
  std::string draft = path.string() + ".XXXXXX";
  const Fd fd(mkostemp(draft.data(), O_CLOEXEC));
  if (!fd) return fail_errno("cannot create the key file {}", path.string());
  if (write(fd.get(), text.data(), text.size()) == std::ssize(text) && fsync(fd.get()) == 0 &&
      renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(), RENAME_NOREPLACE) == 0) {
    return key;
  }
  auto failure = fail_errno("cannot create the key file {}", path.string());
  unlink(draft.c_str());
  return failure;
}

Result<Key> read_key_file(const std::filesystem::path& path) {
  const Fd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(kMaxFileBytes + 1, '\0');
  const ssize_t size = fd ? read(fd.get(), text.data(), text.size()) : -1;
  if (size < 0) return fail_errno("cannot read the key file {}", path.string());
  text.resize(size);
  const bool too_long = text.size() > kMaxFileBytes;
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  std::erase_if(text, [](unsigned char c) { return std::isspace(c) != 0; });

  Key key{};
  size_t parsed = 0;
  if (too_long || text.size() != 2 * key.size() ||
      OPENSSL_hexstr2buf_ex(key.data(), key.size(), &parsed, text.c_str(), '\0') != 1 ||
      parsed != key.size()) {
    return fail("{} is not a key file: it must hold exactly {} hexadecimal digits", path.string(),
                2 * key.size());
  }
  return key;
}

}  // namespace farfence
