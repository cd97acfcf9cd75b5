#pragma once

#include <optional>

#include "admin/server.h"
#include "host/state/remains.h"
#include "net/udp_socket.h"

namespace farfence::host {

// Where a host answers operators. Paging does not need it, and any user may bind it while no daemon has it.
// So a daemon serves without it, and takes it when it is free.
class OperatorsPort {
 public:
  // A port that root has taken is a mistake in the settings, and an error unless programs wait.
  static Result<std::unique_ptr<OperatorsPort>> claim(Address address, const Remains& remains,
                                                      bool programs_wait);

  [[nodiscard]] Address address() const { return address_; }
  // Once. It proves that it has the identity by which donors know the host.
  Result<> serve(net::ClusterKeys keys, const Key& identity_key, std::filesystem::path operators_file,
                 admin::Handler handler);

 private:
  Address address_;
  std::optional<net::UdpSocket> socket_;
  std::unique_ptr<admin::Service> service_;
  std::jthread retries_;
};

}  // namespace farfence::host
