// What on this machine can hold a page without pinning it, and write to it. The answer is nothing only if the
// kernel runs no code but its own, and each part of that which does so is seen to be idle. What cannot be
// read counts as a holder. journal/held-pages.md has the list, and how to make it.
//
// A descriptor can be handed in from any namespace, so the signs are those of the whole kernel. Each appears
// before its first read, and stays until its last ends.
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
  class Module {
   public:
    Module() = default;
    Module(long sysfs, const char* path);
    // Also if it is built in, or was loaded later.
    [[nodiscard]] bool may_be_in_use() const;

   private:
    long references_ = -1;
    long dependants_ = -1;
  };

  [[nodiscard]] Kind kind_of_backing_device(const char* name);
  [[nodiscard]] bool nfs_has_read_directly() const;

  long proc_ = -1;
  long sysfs_ = -1;
  long taints_ = -1;
  long device_events_ = -1;
  long backing_devices_ = -1;
  long mounts_ = -1;
  long mount_statistics_ = -1;
  long file_systems_ = -1;
  Module tls_;
  Module vmci_;
  Module kvm_;
  bool kvm_holds_ = true;

  std::optional<uint64_t> surveyed_at_;  // The count of device events.
  Kind surveyed_ = Kind::anyone;
  bool sees_nfs_ = false;
  bool sees_vmci_ = false;
  bool sees_kvm_ = false;
};

}  // namespace farfence::client
