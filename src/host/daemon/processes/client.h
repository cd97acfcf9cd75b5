// The descriptors that tie the daemon to one process, and the checks that they are what they claim to be.
#pragma once

#include <optional>

#include "base/fd.h"
#include "base/mapping.h"
#include "host/daemon/arena/userfault.h"
#include "host/state/records.h"
#include "host/state/run_file.h"

namespace farfence::host {

// The channel and its doorbell.
struct ClientLink {
  static Result<ClientLink> create(const std::string& channel_name);

  [[nodiscard]] uint64_t inode() const;
  [[nodiscard]] channel::Channel& channel() const { return *mapping.as<channel::Channel>(); }

  Fd memory;
  Fd doorbell;
  Mapping mapping;
};

// A thread or a process. Its descriptor becomes readable when it ends.
struct Task {
  // `pidfd` came from `pid`, and must name one of its own threads.
  static Result<Task> thread_of(int pid, Fd pidfd);
  static Result<Task> process(int pid);
  // These two are empty if it has ended.
  static Result<std::optional<Task>> find(ProcessId id, unsigned pidfd_flags = 0);
  static Result<std::optional<Task>> find_evictor(const ClientRecord& record);

  [[nodiscard]] ProcessId id() const { return {.inode = inode, .pid = tid}; }
  [[nodiscard]] bool ended() const;
  // True from before it lets go of its memory and descriptors.
  [[nodiscard]] bool is_ending() const;

  Fd pidfd;
  int tid = 0;
  uint64_t inode = 0;
};

Result<> check_userfaultfd(int fd);

// An error proves nothing about the process. The descriptor is empty if the evictor has no such userfaultfd.
Result<Fd> take_stripe(const Task& evictor, const channel::Channel& channel, channel::Stripe stripe);

struct RetakenClient {
  std::shared_ptr<Userfault> arena;
  ClientLink link;
};

// Takes the evictor's descriptors again, after a restart. The process need not be running. Empty if that
// proves that it has closed or replaced one, or is ending. An error proves nothing about it.
Result<std::optional<RetakenClient>> retake(const Task& evictor, const channel::Ready& numbers);
// Whether this daemon is allowed to.
Result<> check_can_retake(const Task& evictor, const channel::Ready& numbers);

}  // namespace farfence::host
