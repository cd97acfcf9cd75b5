#include "net/steering.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <vector>

#include "net/envelope.h"

namespace farfence::net {
namespace {

constexpr sock_filter load_byte(uint32_t offset) { return {BPF_LD | BPF_B | BPF_ABS, 0, 0, offset}; }
constexpr sock_filter compute(uint16_t operation, uint32_t operand) {
  return {static_cast<uint16_t>(BPF_ALU | operation), 0, 0, operand};
}
constexpr sock_filter skip_if(auto value, uint8_t steps) {
  return {BPF_JMP | BPF_JEQ, steps, 0, static_cast<uint32_t>(value)};
}
constexpr sock_filter skip_unless(uint32_t value, uint8_t steps) {
  return {BPF_JMP | BPF_JEQ, 0, steps, value};
}
constexpr sock_filter kSetAside{BPF_MISC | BPF_TAX, 0, 0, 0};
constexpr sock_filter kAddWhatIsAside{BPF_ALU | BPF_ADD | BPF_X, 0, 0, 0};
constexpr sock_filter kReturnResult{BPF_RET | BPF_A, 0, 0, 0};
constexpr sock_filter kReturnZero{BPF_RET, 0, 0, 0};

}  // namespace

// It reads the lowest byte of each member of the envelope.
Result<> steer(const UdpSocket& any_of_them, const ByTraffic<SocketRange>& ranges) {
  std::vector<sock_filter> steps{load_byte(offsetof(Envelope, purpose)),
                                 skip_if(Purpose::request, 3),
                                 skip_if(Purpose::narrow_request, 2),
                                 skip_if(Purpose::rehearsal, 1),
                                 kReturnZero,
                                 load_byte(offsetof(Envelope, token)),
                                 kSetAside};
  constexpr uint32_t kCounterAt = offsetof(Envelope, token) + sizeof(Envelope::token);
  for (uint32_t traffic = 0; traffic < kTrafficClasses; ++traffic) {
    const SocketRange range = ranges.at(traffic);
    steps.insert(steps.end(), {load_byte(offsetof(Envelope, lane)), compute(BPF_MOD, kTrafficClasses),
                               skip_unless(traffic, 5), load_byte(kCounterAt), kAddWhatIsAside,
                               compute(BPF_MOD, range.count), compute(BPF_ADD, range.first), kReturnResult});
  }
  steps.push_back(kReturnZero);
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  if (setsockopt(any_of_them.fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program) != 0)
    return fail_errno("cannot share out requests among sockets");
  return {};
}

}  // namespace farfence::net
