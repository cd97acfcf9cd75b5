// Serves FUSE on the folder that it is given, in a mount namespace that is already its own, and so may have
// pages that the kernel holds without pinning them. A pipe holds some for longer than FUSE does. They must
// stay the program's pages while the rest of its memory comes and goes. Prints what was wrong.
// With `handed` it mounts nothing: after some evictions, the device comes over the socket on stdin.
// With `apart` it mounts from a thread with descriptors of its own.
// With `signless` it has no device at all, like the user of a driver that farfence does not know.
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <future>
#include <iostream>
#include <thread>

#include "support/inline_call.h"
#include "support/memory.h"

namespace behaviour {
namespace {

void mount_on(const char* folder) {
  const long device = must(open("/dev/fuse", O_RDWR));
  const std::string options = "rootmode=40000,user_id=0,group_id=0,fd=" + std::to_string(device);
  must(mount("server", folder, "fuse", 0, options.c_str()));
}

void receive_device() {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = control.size()};
  must(recvmsg(STDIN_FILENO, &message, 0));
}

}  // namespace
}  // namespace behaviour

int main(int argc, char** argv) {
  using namespace behaviour;
  const Bytes others = map_filled(64 * kMiB, 1);  // The device comes after the first evictions.
  const std::string_view way = argc > 2 ? argv[2] : "";
  if (way == "apart") {
    std::promise<void> mounted;
    std::thread([&] {
      must(inline_call(SYS_unshare, CLONE_FILES));
      mount_on(argv[1]);
      mounted.set_value();
      pause();
    }).detach();
    mounted.get_future().wait();
  } else if (way != "signless") {
    way == "handed" ? receive_device() : mount_on(argv[1]);
  }

  const Bytes held = pages(others, 1000, 4);
  fill(held, 2);
  std::array<int, 2> ends{};
  must(pipe(ends.data()));
  const iovec range{held.data(), held.size()};
  must(vmsplice(ends[1], &range, 1, 0));
  for (Version version = 3; version < 6; ++version) fill(others, version);

  const Bytes seen = map(held.size());
  must(read(ends[0], seen.data(), seen.size()));
  std::cout << mismatch(seen, 5, held.data()) << mismatch(others, 5);
  while (resident_pages(held) != 0) fill(pages(others, 2000, 8000), 6);
  std::cout << mismatch(held, 5);
}
