#include "host/daemon/lanes/lane_thread.h"

#include <csignal>

#include "net/waiter.h"

namespace farfence::host {

Result<> LaneThread::start(const LaneSetting& setting, Traffic traffic, const char* name,
                           std::function<void()> body) try {
  if (!bell.usable()) return fail("the daemon is out of file descriptors");
  auto port = setting.caller.open_port();
  FARFENCE_TRY(port);
  run_ = &setting.run;
  port_ = std::move(*port);
  lane_.emplace(*port_, traffic, setting.incarnation);
  thread_ = std::thread([this, name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
    finished_ = true;
  });
  return {};
} catch (const std::system_error& error) {
  return fail("cannot start a thread: {}", error.what());
}

void LaneThread::stop() {
  if (!started()) return;
  stopping_ = true;
  // A signal gets the thread out of a read that its client has made a blocking one.
  struct sigaction ignore{};
  ignore.sa_handler = [](int) {};
  sigaction(SIGURG, &ignore, nullptr);
  for (bell.ring(); !finished_; std::this_thread::sleep_for(50us))
    pthread_kill(thread_.native_handle(), SIGURG);
  thread_.join();
}

// On a crowded host the latency class's lanes get a CPU first. A run's class can change.
void LaneThread::follow_class() {
  const Precedence favoured =
      lane_->traffic == Traffic::urgent ? Precedence::serves_waiters : Precedence::serves_waiters_soon;
  const Precedence wanted = run_->latency_class ? favoured : Precedence::ordinary;
  if (std::exchange(precedence_, wanted) != wanted) set_precedence(wanted);
}

size_t LaneThread::take_replies(Partition& partition, size_t most) {
  follow_class();
  size_t taken = 0;
  for (; taken < most; ++taken) {
    const auto reply = port_->receive();
    if (!reply) break;
    partition.on_reply(reply->message, *lane_, clock_now());
  }
  return taken;
}

void LaneThread::rehearse(Partition& partition) {
  port_->rehearse();
  take_replies(partition, 1);
}

void LaneThread::sleep(int fd, Instant due) {
  bell.sleep([&] { net::wait_readable({port_->fd(), bell.fd(), fd}, std::min(due, port_->next_due())); });
}

}  // namespace farfence::host
