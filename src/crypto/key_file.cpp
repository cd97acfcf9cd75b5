#include "crypto/key_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <openssl/crypto.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <bit>
#include <cctype>

#include "base/fd.h"

namespace farfence {
namespace {

constexpr size_t kMaxFileBytes = 16384;
constexpr std::string_view kKeyFile = "a key file: it must hold exactly 64 hexadecimal digits";
constexpr std::string_view kRevokedLabel = "revoked:";
constexpr std::string_view kTrustsLabel = "trusts:";
constexpr std::string_view kDonorLabel = "donor:";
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
Result<> write_keys(const std::filesystem::path& path, std::string_view text, const struct stat* replaced) {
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

// In lower case, and with no white space.
Result<std::string> read_squeezed(const std::filesystem::path& path) {
  FARFENCE_TRY(check_openssl());  // Every use of it begins with a key.
  const Fd fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(kMaxFileBytes + 1, '\0');
  const ssize_t size = fd ? read(fd.get(), text.data(), text.size()) : -1;
  if (size < 0) return fail_errno("cannot read the key file {}", path.string());
  text.resize(size);
  if (text.size() > kMaxFileBytes) return fail("{} is not a key file: it is too long", path.string());
  // Files that were joined may each have had one.
  for (size_t mark = 0; (mark = text.find(kByteOrderMark)) != std::string::npos;)
    text.erase(mark, kByteOrderMark.size());
  std::erase_if(text, [](unsigned char c) { return std::isspace(c) != 0; });
  for (char& c : text) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return text;
}

// Takes the label and a value off the front of `text`, if both are there.
template <typename T>
std::optional<T> take(std::string_view& text, std::string_view label = "") {
  if (!text.starts_with(label)) return std::nullopt;
  const std::string digits(text.substr(label.size(), 2 * sizeof(T)));
  T value{};
  size_t parsed = 0;
  if (OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(&value), sizeof value, &parsed, digits.c_str(),
                            '\0') != 1 ||
      parsed != sizeof value)
    return std::nullopt;
  text.remove_prefix(label.size() + digits.size());
  return value;
}

template <typename T>
Result<T> read_one(const std::filesystem::path& path, std::string_view kind, std::string_view label = "") {
  const auto text = read_squeezed(path);
  FARFENCE_TRY(text);
  std::string_view rest = *text;
  if (const auto value = take<T>(rest, label); value && rest.empty()) return *value;
  return fail("{} is not {}", path.string(), kind);
}

template <typename T>
std::string digits_of(const T& value) {
  return fmt::format("{:02x}", fmt::join(std::bit_cast<std::array<uint8_t, sizeof(T)>>(value), ""));
}

// The keys come last, so that a file which is read while it is being copied never trusts too much.
std::string text_of(const ClusterKeyFile& file) {
  std::string text;
  for (const std::string& name : file.trust.revoked) text += fmt::format("{} {}\n", kRevokedLabel, name);
  for (const Key& key : file.trust.admitters) text += fmt::format("{} {}\n", kTrustsLabel, digits_of(key));
  for (const Key& key : file.keys) text += digits_of(key) + '\n';
  return text;
}

}  // namespace

Result<Key> create_key_file(const std::filesystem::path& path) {
  FARFENCE_TRY(check_openssl());
  const auto key = random_value<Key>();
  return write_keys(path, digits_of(key) + '\n', nullptr).map([&] { return key; });
}

Result<Key> read_key_file(const std::filesystem::path& path) { return read_one<Key>(path, kKeyFile); }

Result<> ClusterKeyFile::create(const std::filesystem::path& path) {
  const std::filesystem::path beside = admission_key_beside(path);
  std::error_code absent;
  const bool is_new = !exists(beside, absent);
  const auto admission_key = is_new ? create_key_file(beside) : read_key_file(beside);
  FARFENCE_TRY(admission_key);
  const ClusterKeyFile file{{random_value<Key>()}, {.admitters = {signer_of(*admission_key)}}};
  auto written = write_keys(path, text_of(file), nullptr);
  if (!written && is_new) unlink(beside.c_str());
  return written;
}

Result<ClusterKeyFile> ClusterKeyFile::read(const std::filesystem::path& path) {
  const auto text = read_squeezed(path);
  FARFENCE_TRY(text);
  ClusterKeyFile file;
  std::string_view rest = *text;
  while (true) {
    if (const auto name = take<std::array<uint8_t, 4>>(rest, kRevokedLabel)) {
      file.trust.revoked.insert(digits_of(*name));
    } else if (const auto admitter = take<Key>(rest, kTrustsLabel)) {
      file.trust.admitters.insert(*admitter);
    } else if (const auto key = take<Key>(rest)) {
      file.keys.push_back(*key);
    } else {
      break;
    }
  }
  if (!rest.empty() || file.keys.empty() || file.keys.size() > 2) {
    return fail("{} is not {}, or two such keys, after any lines of `farfence trust`", path.string(),
                kKeyFile);
  }
  if (file.keys.front() == file.keys.back()) file.keys.resize(1);
  return file;
}

Result<> ClusterKeyFile::rewrite(const std::filesystem::path& path) const {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return fail_errno("cannot change the key file {}", path.string());
  const std::string text = text_of(*this);
  if (text.size() > kMaxFileBytes)
    return fail("{} has no room for more; replace the admission key, and remove the revoked", path.string());
  return write_keys(std::filesystem::canonical(path), text, &status);
}

std::string text_of(const DonorKey& key) { return fmt::format("{} {}", kDonorLabel, digits_of(key)); }

Result<> create_donor_key_file(const std::filesystem::path& path, const DonorKey& key) {
  return write_keys(path, text_of(key) + '\n', nullptr);
}

Result<DonorKey> read_donor_key_file(const std::filesystem::path& path) {
  auto key = read_one<DonorKey>(path, "a donor's key, as `farfence admit` makes it", kDonorLabel);
  if (key && !key->credential_for({}).is_for({})) return fail("the key in {} is damaged", path.string());
  return key;
}

}  // namespace farfence
