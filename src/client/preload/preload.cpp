// What `farfence run` adds to the library. It starts before any other code runs, and serves the program's own
// forks and memory calls. Unless the heap is to stay local, it also attaches, at once or when the process
// ceases to be small. From then on new private anonymous mappings and the program break are far. The program
// keeps its allocator.
#include <pthread.h>

#include <mutex>

#include "base/linux.h"
#include "client/os/libc_names.h"
#include "client/os/pages.h"
#include "client/os/site_list.h"
#include "client/preload/code_layout.h"
#include "client/preload/early_memory.h"
#include "client/preload/environment.h"
#include "client/preload/exec.h"
#include "client/preload/fork.h"
#include "client/preload/heaps.h"
#include "client/preload/identity_calls.h"
#include "client/preload/lazy_frees.h"
#include "client/preload/nudges.h"
#include "client/preload/placement.h"
#include "client/preload/roll_calls.h"
#include "client/preload/run_tie.h"
#include "client/preload/sandbox.h"
#include "client/preload/served_calls.h"
#include "client/preload/small_process.h"
#include "client/preload/splices.h"
#include "client/preload/zeroed_purges.h"
#include "client/traps/call_filter.h"
#include "client/traps/rings.h"
#include "client/traps/spare_stacks.h"

namespace farfence::client {
namespace {

constexpr size_t kTrimPadBytes = 1 << 20;

constinit Attachment* own_attachment = nullptr;
constinit Invitation runs_invitation;
constinit bool heap_is_far = false;
constinit bool is_small = false;
constinit EarlyMemory early_memory;
constinit ProgramBreak program_break;
constinit LazyFrees lazy_frees;
constinit ZeroedPurges zeroed_purges;
constinit std::add_pointer_t<int(size_t)> libcs_malloc_trim = nullptr;
constinit std::add_pointer_t<int()> libcs_fork = nullptr;
constinit std::add_pointer_t<int(pid_t, pid_t, int)> libcs_tgkill = nullptr;
constinit std::add_pointer_t<long(int, void*, size_t)> libcs_getdents64 = nullptr;
constinit std::add_pointer_t<int(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*)>
    libcs_pthread_create = nullptr;

bool grows_thread_heap(const Arena& arena, const SystemCall& call) {
  const uintptr_t last_byte = call.arguments[0] + call.arguments[1] - 1;
  return arena.holds(last_byte) && call.arguments[2] == kReadWrite && is_for_libc_itself(call);
}

void make_heap_far(Attachment& attachment);

// The caller's stack may be a coroutine's, or a signal's.
void attach_now() {
  alignas(16) static std::array<std::byte, 128 << 10> stack;
  const std::lock_guard lock(farfence_process_8.attaching);
  farfence_process_8.attaching.stay_killable();
  auto work = [] {
    if (!heap_is_far) make_heap_far(*own_attachment);  // A signal's handler may have come first.
  };
  run_on_stack(stack.end(), work);
}

bool ends_being_small(const SystemCall& call) {
  constexpr size_t kMostBytesWithoutPlace = 3 << 20;  // Ample for a shell.
  if (must_attach_before(call)) return true;
  if (is_from_loader(call)) return may_make_unseen_calls(call);
  return early_memory.would_be_outgrown_by(call) ||
         (early_memory.bytes_after(call) > kMostBytesWithoutPlace &&
          !has_place_for_small_heap(runs_invitation));
}

// A child of vfork could attach only its parent's memory, and is about to exec. What it loads stays in the
// parent.
void attach_if_needed_for(const SystemCall& call) {
  static constinit bool is_overdue = false;
  if (!is_small || !(is_overdue || ends_being_small(call))) return;
  if (own_attachment->is_own_process()) return attach_now();
  is_overdue |= is_from_loader(call);
}

// Some Lisps work out the break's address from their executable's. libc would take the true break, which is
// higher, for success. After zero it asks again where the break is.
long refuse_low_break() {
  static constinit std::atomic<bool> was_told = false;
  if (!was_told.exchange(true))
    complain(
        {program_name(), " wants its break beside its executable, which takes `farfence run --heap local`"});
  return 0;
}

// Far memory lacks these features. A program asks once whether it has one, and counts on the answer. So each
// fails as where Linux lacks it, even if it is tried on no memory, or on some that is not yet far.
std::optional<long> refuse_missing_feature(const SystemCall& call) {
  const auto stands_for_far_memory = [&] {
    return call.arguments[1] == 0 || early_memory.holds(call.arguments[0]);
  };
  if (call.number == SYS_brk && call.instruction != 0 && call.arguments[0] != 0 &&
      call.arguments[0] < kWindowAddress)
    return refuse_low_break();
  if (call.number == SYS_pkey_alloc) return -ENOSPC;
  if (call.number == kernel::kSysMseal && stands_for_far_memory()) return -ENOSYS;
  if (call.number == SYS_madvise && static_cast<int>(call.arguments[2]) == kernel::kMadvGuardInstall &&
      stands_for_far_memory())
    return -EINVAL;
  return std::nullopt;
}

// No handler may attach the process halfway through, but one may have done so just before.
std::optional<long> serve_early_memory(const SystemCall& call) {
  if (is_from_loader(call) || !early_memory.is_concerned_with(call)) return std::nullopt;
  const uint64_t mask = change_signal_mask(SIG_BLOCK, ~uint64_t{0});
  const std::optional<long> result = is_small ? early_memory.serve(call) : std::nullopt;
  change_signal_mask(SIG_SETMASK, mask);
  return result;
}

std::optional<long> serve(Attachment& attachment, SystemCall& call) {
  if (const auto refusal = is_small || heap_is_far ? refuse_missing_feature(call) : std::nullopt)
    return refusal;
  attach_if_needed_for(call);
  if (const std::optional<long> result = is_small ? serve_early_memory(call) : std::nullopt) return result;
  if (!is_small && !admit_new_code(call)) return -EPERM;
  if (is_from_loader(call)) return std::nullopt;
  if (installs_filter(call)) return install_programs_filter(attachment, call);
  if (!heap_is_far) return handle_system_call(attachment, call);

  if (const std::optional<long> moved = early_memory.follow(attachment, call)) return moved;
  if (call.number == SYS_mmap) return place_mapping(attachment, call, early_memory);
  if (call.number == SYS_brk) return program_break.move(attachment, call.arguments[0]);
  if (call.number == SYS_mprotect && grows_thread_heap(attachment.arena, call))
    return grow_thread_heap(attachment, call.arguments[0], call.arguments[1]);
  if (call.number == SYS_madvise &&
      (lazy_frees.serve(attachment, call) || zeroed_purges.serve(attachment, call)))
    return 0;
  if (call.number == SYS_rt_sigaction) notice_go_without_cgo(call);
  return handle_system_call(attachment, call);
}

std::optional<long> handle_preloaded_call(SystemCall& call) {
  if (own_attachment == nullptr) return std::nullopt;
  const uintptr_t place = guarded_place_for(call);
  if (place == call.arguments[0]) return serve(*own_attachment, call);
  SystemCall moved = call;  // The caller's registers must stay as they are.
  moved.arguments[0] = place;
  const std::optional<long> result = serve(*own_attachment, moved);
  return result ? result : own_system_call(moved.number, moved.arguments);
}

[[noreturn]] void give_up(std::string_view reason) {
  constexpr int kCannotExecute = 126;
  complain({reason});
  sys(SYS_exit_group, kCannotExecute);
  __builtin_unreachable();
}

void ensure_filter() {
  map_first_spare_stack();
  MaybeFailure failure = has_run_filter() ? std::nullopt : check_no_ring_is_open();
  if (!failure) failure = filter_run();
  if (!failure) failure = guard_loaded_code();
  if (failure) give_up(failure->reason.view());
}

// The daemon answered when the run began, so if it is away now it is being restarted. Its socket stays
// meanwhile, except for a moment.
void attach_patiently(Attachment& attachment) {
  constexpr int kSilentAttempts = 30;
  constexpr int kAttemptsWithoutSocket = 50;
  for (int attempt = 0, without_socket = 0;; ++attempt) {
    const MaybeFailure failure = join(attachment, runs_invitation);
    if (!failure) return;
    if (failure->error != FARFENCE_ERROR_UNREACHABLE) give_up(failure->reason.view());
    const std::optional<Message> hidden = why_socket_is_hidden(runs_invitation.socket.sun_path);
    without_socket = hidden ? without_socket + 1 : 0;
    if (hidden && without_socket == kAttemptsWithoutSocket)
      give_up(Message({hidden->view(), " (does a sandbox hide it?)"}).view());
    if (attempt == kSilentAttempts) complain({failure->reason.view(), "; waiting for it"});
    sys(SYS_nanosleep, &kPatience, nullptr);
    farfence_process_8.attaching.admit_unhandled_signals();
  }
}

// With its name. If there is none, the name alone.
std::string_view find_variable(char** environment, std::string_view name) {
  while (*environment != nullptr && !std::string_view(*environment).starts_with(name)) ++environment;
  return *environment != nullptr ? *environment : name;
}

// Under ProcessState::attaching.
void make_heap_far(Attachment& attachment) {
  is_small = false;
  ensure_filter();
  const auto early_pages = static_cast<uint32_t>(pages_for(early_memory.break_bytes()));
  attachment.arena.place_around(early_memory.arena_address(), {ProgramBreak::kFirstPage, early_pages});
  attach_patiently(attachment);
  untie_from_run();
  divide_arena(attachment);
  attachment.calls.place_new_mappings_far();
  heap_is_far = true;
  program_break.start(attachment, early_memory.break_bytes());
  offer_thread_for_nudges(attachment);
}

void start_heap(bool misses_functions) {
  early_memory.choose_place();
  keep_place_for_ring();
  is_small = true;
  if (runs_invitation.hello.spec.attaches_late == 0 || misses_functions || !may_start_small()) attach_now();
  libcs_own<int(uintptr_t)>("brk")(early_memory.bottom_of_break());  // libc remembers the break.
}

// A run that was given no terms has no name, and leaves them to each program.
MaybeFailure attach_when_asked(const Invitation& programs) {
  if (is_small) return make_heap_far(*own_attachment), std::nullopt;
  Invitation chosen = runs_invitation.hello.spec.name.view().empty() ? programs : runs_invitation;
  chosen.hello.spec.divide_reservation = runs_invitation.hello.spec.divide_reservation;
  chosen.hello.spec.headroom_bytes = runs_invitation.hello.spec.headroom_bytes;
  chosen.hello.spec.commit = runs_invitation.hello.spec.commit;
  chosen.hello.spec.owner = runs_invitation.hello.spec.owner;
  chosen.hello.spec.wait = runs_invitation.hello.spec.wait;
  const MaybeFailure failure = join(*own_attachment, chosen);
  if (!failure) offer_thread_for_nudges(*own_attachment);
  return failure;
}

// ---- In place of libc's functions.

long as_from_libc(long result) {
  if (result >= 0 || result < -4095) return result;
  errno = static_cast<int>(-result);
  return -1;
}

// Variable arguments lie just where these do.
long own_syscall(long number, uint64_t first, uint64_t second, uint64_t third, uint64_t fourth,
                 uint64_t fifth, uint64_t sixth) {
  SystemCall call{.number = number, .arguments = {first, second, third, fourth, fifth, sixth}};
  const std::optional<long> served = handle_preloaded_call(call);
  return as_from_libc(served ? *served : raw_system_call(number, call.arguments));
}

int own_msync(uintptr_t address, size_t bytes, int flags) {
  libcs_own<decltype(pthread_testcancel)>("pthread_testcancel")();
  return static_cast<int>(own_syscall(SYS_msync, address, bytes, flags, 0, 0, 0));
}

long own_vmsplice(int pipe, uintptr_t ranges, size_t count, unsigned flags) {
  return as_from_libc(
      handle_libcs_vmsplice(*own_attachment, {static_cast<uint32_t>(pipe), ranges, count, flags}));
}

// Without a pad, the heap would have to grow and be filled again at the next allocation.
int own_malloc_trim(size_t pad) {
  return libcs_malloc_trim(heap_is_far ? std::max(pad, kTrimPadBytes) : pad);
}

int own_fork() { return fork_through_libc(*own_attachment, libcs_fork); }

int own_tgkill(pid_t process, pid_t thread, int signal) {
  if (is_roll_call_of_own_thread(thread, signal)) return static_cast<int>(as_from_libc(-ESRCH));
  return libcs_tgkill(process, thread, signal);
}

long own_getdents64(int directory, void* entries, size_t bytes) {
  const std::optional<long> listed =
      list_after_roll_call(directory, entries, std::min<size_t>(bytes, INT_MAX));
  return listed ? as_from_libc(*listed) : libcs_getdents64(directory, entries, bytes);
}

// By the time of its system call libc has blocked every signal, so none could end a wait for the daemon.
int own_pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*work)(void*),
                       void* argument) {
  attach_if_needed_for({.number = SYS_clone, .arguments = {CLONE_VM | CLONE_THREAD}});
  return libcs_pthread_create(thread, attributes, work, argument);
}

MaybeFailure replace_functions(bool& missed_any) {
  const auto replacements =
      std::to_array<Replacement>({{"syscall", own_syscall},
                                  {"msync", own_msync},
                                  {"vmsplice", own_vmsplice},
                                  {"malloc_trim", own_malloc_trim, &libcs_malloc_trim},
                                  {"pthread_create", own_pthread_create, &libcs_pthread_create},
                                  {"tgkill", own_tgkill, &libcs_tgkill},
                                  {"getdents64", own_getdents64, &libcs_getdents64},
                                  {"fork", own_fork, &libcs_fork}});
  if (auto failure = replace_in_libc(replacements, missed_any)) return failure;
  return replace_identity_functions(attach_if_needed_for, missed_any);
}

void ready_older_libc(int argc, char** arguments, char** environment) {
  if (!is_libpthread_apart()) return;
  const std::string_view version = libcs_own<const char*()>("gnu_get_libc_version")();
  if (find_in_libc("statx") == nullptr)  // Which came with that release.
    give_up(Message({arguments[0] != nullptr ? arguments[0] : "", " uses glibc ", version,
                     ", and paging needs 2.28 or later"})
                .view());
  if (!start_libpthread(argc, arguments, environment)) {
    give_up(Message({"under glibc ", version, ", LD_PRELOAD must name ", kLibpthread, " before ", own_path()})
                .view());
  }
}

// Runs before libc's own initialisers (-z initfirst), so `environ` is not yet set.
[[gnu::constructor]] void start(int argc, char** arguments, char** environment) {
  leave_legacy_layout(arguments, environment);
  const std::string_view run_entry = find_variable(environment, kRunVariable);
  const auto invitation = decode_invitation(run_entry);
  if (!invitation)
    give_up("the preload library works only under `farfence run`: FARFENCE_RUN is missing or damaged");
  ready_older_libc(argc, arguments, environment);

  runs_invitation = *invitation;
  avoids_holes = true;
  tie_to_run(runs_invitation);
  prepare_for_exec(runs_invitation, run_entry, own_path());
  own_attachment = &make_attachment();
  own_attachment->host.notices.enable();
  std::string_view site_list = find_variable(environment, kSitesVariable);
  site_list.remove_prefix(kSitesVariable.size());
  bool misses_functions = false;
  MaybeFailure failure = divert_calls(*own_attachment, handle_preloaded_call, site_list);
  if (!failure) failure = replace_functions(misses_functions);
  if (failure) give_up(failure->reason.view());
  farfence_process_8.attach_in_run = attach_when_asked;
  if (invitation->hello.spec.heap == channel::Heap::far) {
    start_heap(misses_functions);
  } else {
    ensure_filter();
  }
}

}  // namespace
}  // namespace farfence::client
