#include "crypto/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <openssl/crypto.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <cctype>

#include "base/fd.h"
#include "crypto/key_agreement.h"

namespace farfence {
namespace {

constexpr size_t kMaxFileBytes = 1024;
constexpr size_t kDigits = 2 * sizeof(Key);
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

// With an ACL, a mode's bits for the group are only a mask. A new file may have inherited one from its
// directory.
bool copy_acl(const std::filesystem::path& from, const Fd& to) {
  constexpr const char* kName = "system.posix_acl_access";
  std::vector<char> acl(XATTR_SIZE_MAX);
  const ssize_t size = getxattr(from.c_str(), kName, acl.data(), acl.size());
  if (size >= 0) return fsetxattr(to.get(), kName, acl.data(), size, 0) == 0;
  if (errno != ENODATA) return errno == ENOTSUP;
  return fremovexattr(to.get(), kName) == 0 || errno == ENODATA || errno == ENOTSUP;
}

// `replaced` describes the file that is there. Without it, there must be none.
Result<> write_keys(const std::filesystem::path& path, std::span<const Key> keys,
                    const struct stat* replaced) {
  std::string text;
  for (const Key& key : keys) text += fmt::format("{:02x}\n", fmt::join(key, ""));
  std::string draft = path.string() + ".XXXXXX";
  const Fd fd(mkostemp(draft.data(), O_CLOEXEC));
  if (fd && write(fd.get(), text.data(), text.size()) == std::ssize(text) &&
      (replaced == nullptr || (fchown(fd.get(), replaced->st_uid, replaced->st_gid) == 0 &&
                               copy_acl(path, fd) && fchmod(fd.get(), replaced->st_mode) == 0)) &&
      fsync(fd.get()) == 0 &&
      renameat2(AT_FDCWD, draft.c_str(), AT_FDCWD, path.c_str(),
                replaced != nullptr ? 0 : RENAME_NOREPLACE) == 0) {
    return {};
  }
  auto failure =
      fail_errno("cannot {} the key file {}", replaced != nullptr ? "change" : "create", path.string());
  if (fd) unlink(draft.c_str());
  return failure;
}

Result<std::vector<Key>> read_keys(const std::filesystem::path& path, size_t most) {
  FARFENCE_TRY(check_openssl());  // Every use of it begins with a key.
  const Fd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(kMaxFileBytes + 1, '\0');
  const ssize_t size = fd ? read(fd.get(), text.data(), text.size()) : -1;
  if (size < 0) return fail_errno("cannot read the key file {}", path.string());
  text.resize(size);
  const bool too_long = text.size() > kMaxFileBytes;
  // Files that were joined may each have had one.
  for (size_t mark = 0; (mark = text.find(kByteOrderMark)) != std::string::npos;)
    text.erase(mark, kByteOrderMark.size());
  std::erase_if(text, [](unsigned char c) { return std::isspace(c) != 0; });

  std::vector<Key> keys(most);
  size_t parsed = 0;
  if (too_long || text.empty() || text.size() % kDigits != 0 ||
      OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(keys.data()), most * sizeof(Key), &parsed,
                            text.c_str(), '\0') != 1 ||
      2 * parsed != text.size()) {
    return fail("{} is not a key file: it must hold exactly {} hexadecimal digits{}", path.string(), kDigits,
                most == 1 ? "" : ", or two such keys");
  }
  keys.resize(parsed / sizeof(Key));
  if (keys.front() == keys.back()) keys.resize(1);
  return keys;
}

}  // namespace

Result<Key> create_key_file(const std::filesystem::path& path) {
  FARFENCE_TRY(check_openssl());
  const auto key = random_value<Key>();
  return write_keys(path, {&key, 1}, nullptr).map([&] { return key; });
}

Result<Key> read_key_file(const std::filesystem::path& path) {
  return read_keys(path, 1).map([](const std::vector<Key>& keys) { return keys.front(); });
}

Result<std::vector<Key>> read_cluster_keys(const std::filesystem::path& path) { return read_keys(path, 2); }

Result<> rewrite_key_file(const std::filesystem::path& path, std::span<const Key> keys) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return fail_errno("cannot change the key file {}", path.string());
  return write_keys(std::filesystem::canonical(path), keys, &status);
}

std::string fingerprint_of(const Key& key) {
  const Key digest = derive_key(key, "fingerprint", {});
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(4), ""));
}

}  // namespace farfence
