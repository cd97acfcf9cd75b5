#include "donor/trustee.h"

#include <fcntl.h>
#include <systemd/sd-daemon.h>

#include <cstdlib>

#include "donor/store/file_names.h"

namespace farfence::donor {

Trustee& Trustee::instance() {
  static Trustee trustee;
  return trustee;
}

Trustee::Trustee() {
  char** names = nullptr;
  const int count = sd_listen_fds_with_names(/*unset_environment=*/0, &names);
  for (int index = 0; index < count; ++index) {
    held_[names[index]] = Fd(SD_LISTEN_FDS_START + index);
    std::free(names[index]);
  }
  std::free(static_cast<void*>(names));
}

int Trustee::held(const std::string& name) const {
  const auto found = held_.find(name);
  return found == held_.end() ? -1 : found->second.get();
}

void Trustee::entrust(const std::string& name, int fd) {
  if (is_same_file(held(name), fd)) return;
  release(name);
  const std::string message = "FDSTORE=1\nFDPOLL=0\nFDNAME=" + name;
  if (sd_pid_notify_with_fds(0, /*unset_environment=*/0, message.c_str(), &fd, 1) > 0)
    held_[name] = Fd(fcntl(fd, F_DUPFD_CLOEXEC, 0));
}

void Trustee::release(const std::string& name) {
  if (held_.erase(name) != 0) sd_notify(/*unset_environment=*/0, ("FDSTOREREMOVE=1\nFDNAME=" + name).c_str());
}

}  // namespace farfence::donor
