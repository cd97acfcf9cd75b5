// farfence.h, apart from the hints.
#include <elf.h>

#include <algorithm>
#include <cstdlib>
#include <mutex>

#include "client/attachment.h"
#include "client/os/libc_names.h"
#include "client/standalone.h"
#include "farfence.h"

namespace farfence::client {
namespace {

constinit Message attach_failure;

static_assert(FARFENCE_PAGE_BYTES == kPageBytes);
static_assert(FARFENCE_CLASS_LATENCY == static_cast<int>(channel::Class::latency) &&
              FARFENCE_CLASS_BATCH == static_cast<int>(channel::Class::batch));

farfence_options options_in(std::string_view stated) {
  farfence_options options{};
  std::copy_n(stated.begin(), std::min(stated.size(), sizeof options), reinterpret_cast<char*>(&options));
  return options;
}

uint32_t thousandths_in(double slowdown) { return static_cast<uint32_t>((slowdown * 2000) + 1) / 2; }

void tell_of_replaced_options(const farfence_options& asked, const channel::RunSpec& given) {
  Message replaced;
  const auto compare = [&](std::string_view option, auto wanted, auto present) {
    if (wanted != decltype(wanted){} && wanted != present) replaced.append({" ", option});
  };
  compare("name", std::string_view(asked.name != nullptr ? asked.name : ""), given.name.view());
  compare("reserve_bytes", asked.reserve_bytes, given.reserve_bytes);
  compare("limit_bytes", asked.limit_bytes, given.limit_bytes);
  compare("commit_limit_bytes", asked.commit_limit_bytes, given.commit_limit_bytes);
  compare("run_class", static_cast<channel::Class>(asked.run_class),
          given.is_latency_class() ? channel::Class::latency : channel::Class::batch);
  compare("copies", asked.copies, given.copies_wanted());
  compare("reserve_room_bytes", asked.reserve_room_bytes, given.reserve_room_bytes);
  compare("slowdown", asked.slowdown, given.slowdown_thousandths / 1000.0);
  if (replaced.view().empty()) return;
  complain({program_name(),
            " has the terms of its run, or of an earlier farfence_attach, in place of these options:",
            replaced.view()});
}

MaybeFailure attach_with(std::string_view stated) {
  if (stated.find_first_not_of('\0', sizeof(farfence_options)) != std::string_view::npos)
    return Failure{FARFENCE_ERROR_INVALID, Message({"an option needs a later release of libfarfence"})};
  const farfence_options options = options_in(stated);
  const std::string_view name = options.name != nullptr ? options.name : program_name();
  if (options.name != nullptr && name.size() > Name::kCapacity) {
    return Failure{FARFENCE_ERROR_INVALID, Message({"a name can have 64 bytes at most"})};
  }
  const auto run_class = static_cast<channel::Class>(options.run_class);
  if (run_class > channel::Class::batch)
    return Failure{FARFENCE_ERROR_INVALID, Message({"there is no such class"})};
  if (options.slowdown != 0 && !(options.slowdown >= 1.001 && options.slowdown <= 1000))
    return Failure{FARFENCE_ERROR_INVALID, Message({"a slowdown is a factor from 1.001 to 1000"})};
  const char* path = options.socket_path;
  if (path == nullptr && auxiliary_value(AT_SECURE) == 0) path = std::getenv("FARFENCE_SOCKET");

  Invitation invitation;
  channel::RunSpec spec{.name = Name::from(name),
                        .reserve_bytes = options.reserve_bytes,
                        .limit_bytes = options.limit_bytes,
                        .commit_limit_bytes = options.commit_limit_bytes,
                        .run_class = run_class,
                        .copies = options.copies,
                        .reserve_room_bytes = options.reserve_room_bytes};
  spec.set_goal(thousandths_in(options.slowdown));
  if (auto failure = invitation.make(path != nullptr ? path : channel::kDefaultSocketPath, spec))
    return failure;
  const auto attach_in_run = farfence_process_8.attach_in_run;
  return attach_in_run != nullptr ? attach_in_run(invitation) : attach_standalone(invitation);
}

farfence_error obtain(size_t bytes, int protection, void** address) {
  Attachment* attachment = current_attachment();
  if (attachment == nullptr) return FARFENCE_ERROR_NOT_ATTACHED;
  if (bytes == 0 || address == nullptr) return FARFENCE_ERROR_INVALID;
  std::unique_lock lock(attachment->host.mutex);
  stop_if_mapped_over(attachment->arena);
  const std::optional<PageRange> pages = attachment->arena.find_place(bytes);
  if (!pages) return FARFENCE_ERROR_ADDRESS_SPACE;
  if (const farfence_error error =
          protection != PROT_NONE ? attachment->arena.keep_room(*pages) : FARFENCE_OK)
    return error;
  if (const farfence_error error = attachment->arena.map(*pages, protection)) return error;
  lock.unlock();  // The result may go to an absent page, and the mutex keeps signals out.
  *address = reinterpret_cast<void*>(attachment->arena.address_of(pages->first));
  return FARFENCE_OK;
}

// Applies `change` to the range, if all of it is far memory that is in use.
template <typename Change>
farfence_error change_range(void* address, size_t bytes, Change change) {
  Attachment* attachment = current_attachment();
  if (attachment == nullptr) return FARFENCE_ERROR_NOT_ATTACHED;
  Arena& arena = attachment->arena;
  const std::optional<PageRange> pages = arena.pages_at(reinterpret_cast<uintptr_t>(address), bytes);
  if (!pages) return FARFENCE_ERROR_INVALID;
  if (bytes == 0) return FARFENCE_OK;
  const std::lock_guard lock(attachment->host.mutex);
  const auto is_not_far = [](const Region& region) { return !region.usage.is_far(); };
  return arena.regions().any_of(*pages, is_not_far) ? FARFENCE_ERROR_INVALID : change(arena, *pages);
}

}  // namespace
}  // namespace farfence::client

using namespace farfence;
using namespace farfence::client;

const char* farfence_error_message(farfence_error error) {
  switch (error) {
    case FARFENCE_OK:
      return "success";
    case FARFENCE_ERROR_CAPACITY:
      return "the donors lack capacity; free some far memory or add a donor";
    case FARFENCE_ERROR_REPLICAS:
      return "too few replicas: donors in two failure domains cannot be reached, or in three for a run with "
             "three copies";
    case FARFENCE_ERROR_LIMIT:
      return "the process, its run or its user would exceed a limit";
    case FARFENCE_ERROR_RESERVATION:
      return "the host's cache cannot hold the reservation";
    case FARFENCE_ERROR_INVALID:
      return "invalid argument";
    case FARFENCE_ERROR_HOST:
      return "the host daemon is out of some resource; see its log";
    case FARFENCE_ERROR_UNREACHABLE:
      return "no host daemon answers on the socket";
    case FARFENCE_ERROR_NOT_ATTACHED:
      return "not attached; call farfence_attach first";
    case FARFENCE_ERROR_ADDRESS_SPACE:
      return "no free range of far addresses is long enough";
    case FARFENCE_ERROR_SYSTEM:
      return "the kernel refused a system call";
  }
  return "unknown error";
}

farfence_error(farfence_attach)(const farfence_options* options) {
  return farfence_attach_sized(options, offsetof(farfence_options, copies));
}

farfence_error farfence_attach_sized(const farfence_options* options, size_t options_bytes) {
  MaybeFailure failure;
  if (farfence_process_8.attach_in_run == nullptr) failure = have_children_start_unattached();
  const std::lock_guard lock(farfence_process_8.attaching);
  const std::string_view stated(reinterpret_cast<const char*>(options),
                                options != nullptr ? options_bytes : 0);
  if (current_attachment() == nullptr) {
    farfence_process_8.attaching.stay_killable();
    if (!failure) failure = attach_with(stated);
    attach_failure = failure ? failure->reason : Message();
    if (failure) return failure->error;
  }
  tell_of_replaced_options(options_in(stated), current_attachment()->invitation.hello.spec);
  return FARFENCE_OK;
}

const char* farfence_attach_failure() { return attach_failure.c_str(); }

farfence_error farfence_reserve(size_t bytes, void** address) { return obtain(bytes, PROT_NONE, address); }

farfence_error farfence_allocate(size_t bytes, void** address) { return obtain(bytes, kReadWrite, address); }

farfence_error farfence_commit(void* address, size_t bytes) {
  return change_range(address, bytes, [](Arena& arena, PageRange pages) {
    stop_if_mapped_over(arena);
    const farfence_error error = arena.keep_room(pages);
    return error != FARFENCE_OK ? error : arena.protect(pages, kReadWrite);
  });
}

farfence_error farfence_discard(void* address, size_t bytes) {
  return change_range(address, bytes, [](Arena& arena, PageRange pages) {
    arena.discard(pages);
    return FARFENCE_OK;
  });
}

farfence_error farfence_free(void* address, size_t bytes) {
  return change_range(address, bytes, [](Arena& arena, PageRange pages) {
    arena.unmap(pages);
    return FARFENCE_OK;
  });
}

farfence_error farfence_get_statistics(farfence_statistics* statistics) {
  const Attachment* attachment = current_attachment();
  if (attachment == nullptr) return FARFENCE_ERROR_NOT_ATTACHED;
  if (statistics == nullptr) return FARFENCE_ERROR_INVALID;
  const channel::Statistics& now = attachment->host.evictor.channel().statistics;
  *statistics = {.misses = now.misses,
                 .faults = now.faults,
                 .pages_read = now.pages_read,
                 .pages_written = now.pages_written,
                 .resident_bytes = now.resident_pages * kPageBytes,
                 .quota_bytes = now.quota_pages * kPageBytes,
                 .reserved_bytes = now.reserved_pages * kPageBytes,
                 .committed_bytes = now.committed_pages * kPageBytes};
  return FARFENCE_OK;
}
