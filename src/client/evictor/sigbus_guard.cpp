#include "client/evictor/sigbus_guard.h"

#include <span>
#include <utility>

#include "client/attachment.h"

namespace farfence::client {
namespace {

using Handler = void (*)(int, siginfo_t*, void*);

constexpr size_t kMostWrapped = 16;

// Each keeps its wrapper for good, since a later handler may call the one that it has replaced.
constinit std::array<std::atomic<uintptr_t>, kMostWrapped> wrapped{};
constinit std::atomic<bool (*)(uintptr_t)> guards_itself = nullptr;

constinit Message left_message;
constinit std::atomic<bool> is_message_left = false;

// The kernel puts the context just above the return address. Another handler that calls this may pass none.
template <size_t kIndex>
void wrapper(int signal, siginfo_t* info, void* context) {
  const SigbusGuard guard(signal, info,
                          context == __builtin_dwarf_cfa() ? static_cast<ucontext_t*>(context) : nullptr);
  reinterpret_cast<Handler>(wrapped[kIndex].load())(signal, info, context);
}

constexpr auto kWrappers = []<size_t... kIndices>(std::index_sequence<kIndices...>) {
  return std::array<Handler, kMostWrapped>{wrapper<kIndices>...};
}(std::make_index_sequence<kMostWrapped>());

// With no wrapper left, the signal ends the program.
SignalAction with_guard(SignalAction action) {
  if (action.handler <= SignalAction::kIgnore ||
      std::ranges::count(kWrappers, reinterpret_cast<Handler>(action.handler)) != 0 ||
      (guards_itself != nullptr && guards_itself.load()(action.handler)))
    return action;
  for (size_t index = 0; index < kMostWrapped; ++index) {
    if (wrapped[index] != 0 && wrapped[index] != action.handler) continue;
    wrapped[index] = std::exchange(action.handler, reinterpret_cast<uintptr_t>(kWrappers[index]));
    action.flags |= SA_SIGINFO;
    return action;
  }
  return {};
}

bool is_of_far_access(const siginfo_t& info) {
  const Attachment* const attachment = current_attachment();
  const auto address = reinterpret_cast<uintptr_t>(info.si_addr);
  return (info.si_code > 0 || info.si_code == SI_QUEUE) && attachment != nullptr &&
         attachment->arena.holds(address) &&
         !attachment->host.evictor.channel().foreign.test(attachment->arena.page_of(address));
}

// Not a copy, since every handler's frame would grow by it, on stacks that may be small.
uint64_t digest_of_operands(const ucontext_t& context) {
  constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
  uint64_t digest = 0;
  for (const greg_t value : std::span(context.uc_mcontext.gregs).first(REG_RSP))
    digest = (digest + value) * kOdd;
  return digest;
}

}  // namespace

SigbusGuard::SigbusGuard(int signal, const siginfo_t* info, const ucontext_t* context) {
  if (signal != SIGBUS) return;
  say_left_message();
  if (context == nullptr || info == nullptr || !is_of_far_access(*info)) return;
  context_ = context;
  operands_ = digest_of_operands(*context);
  stack_ = context->uc_mcontext.gregs[REG_RSP];
  instruction_ = context->uc_mcontext.gregs[REG_RIP];
}

// Go throws by making the thread call a function. Should that return, the access is tried again.
bool SigbusGuard::leads_back_to_access() const {
  const greg_t* const registers = context_->uc_mcontext.gregs;
  if (digest_of_operands(*context_) != operands_) return false;
  if (registers[REG_RSP] == stack_) return registers[REG_RIP] == instruction_;
  return registers[REG_RSP] == stack_ - greg_t{sizeof instruction_} &&
         *reinterpret_cast<const greg_t*>(registers[REG_RSP]) == instruction_;
}

SigbusGuard::~SigbusGuard() {
  if (context_ == nullptr || leads_back_to_access()) return;
  stop_program(
      {"an access to far memory has failed, as its page is lost or has no room on donors. The program's "
       "SIGBUS handler would go on without that access, so the program is ended"});
}

void note_guarded_handlers(bool (*is_one)(uintptr_t)) { guards_itself = is_one; }

// If the program sets an action meanwhile, that one is put back.
void guard_sigbus_handler() {
  SignalAction programs;
  sys(SYS_rt_sigaction, SIGBUS, nullptr, &programs, sizeof programs.mask);
  for (uintptr_t installed = programs.handler;;) {
    const SignalAction guarded = with_guard(programs);
    if (guarded.handler == installed ||
        sys(SYS_rt_sigaction, SIGBUS, &guarded, &programs, sizeof programs.mask) < 0 ||
        programs.handler == std::exchange(installed, guarded.handler))
      return;
  }
}

void leave_message(Words words) {
  left_message = Message(words);
  is_message_left = true;
}

void say_left_message() {
  if (is_message_left.exchange(false)) complain({left_message.view()});
}

}  // namespace farfence::client
