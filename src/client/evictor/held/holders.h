// What on this machine can hold a page without pinning it. A descriptor can be handed in from any namespace,
// so the signs are those of the whole kernel. Each appears before its first read, and stays until its last
// ends.
#pragma once

#include <cstdint>
#include <optional>

namespace farfence::client {

class Holders {
 public:
  enum class Kind : uint8_t { none, fuse_servers, anyone };

  // Keeps both directories.
  void open(long proc, long sysfs);
  Kind look();

 private:
  [[nodiscard]] Kind kind_of_backing_device(const char* name);
  [[nodiscard]] bool nfs_has_read_directly() const;
  [[nodiscard]] bool has_tls_sockets() const;

  long proc_ = -1;
  long sysfs_ = -1;
  long device_events_ = -1;
  long backing_devices_ = -1;
  long mounts_ = -1;
  long mount_statistics_ = -1;
  long file_systems_ = -1;
  long tls_references_ = -1;
  long tls_dependants_ = -1;

  std::optional<uint64_t> surveyed_at_;  // The count of device events.
  Kind surveyed_ = Kind::anyone;
  bool sees_nfs_ = false;
};

}  // namespace farfence::client
