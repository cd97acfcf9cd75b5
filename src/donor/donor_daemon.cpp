#include "donor/donor_daemon.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/log_writer.h"
#include "base/scheduling.h"
#include "base/stop_signals.h"
#include "base/thread_room.h"
#include "base/units.h"
#include "donor/server.h"
#include "donor/store/file_names.h"
#include "donor/store/store_choice.h"
#include "donor/store/store_file.h"
#include "donor/store_watch.h"
#include "donor/trustee.h"
#include "members/members_file.h"
#include "net/address.h"
#include "net/history.h"
#include "net/resolver.h"
#include "net/udp_socket.h"

namespace farfence::donor {

namespace {

uint32_t extents_of(const DonorOptions& options) { return options.capacity_bytes / kExtentBytes; }

// One that is at its path is let go until the donor serves, so that removing a refused store does remove it.
Result<int> store_to_go_on_from(const DonorOptions& options, Keeper& keeper) {
  Trustee& trustee = Trustee::instance();
  if (is_at(Fd(dup(keeper.held())), options.store_path)) keeper.let_go();
  if (is_at(Fd(dup(trustee.held("store"))), options.store_path)) trustee.release("store");
  return choose_store(options.store_path, keeper.held(), trustee.held("store"));
}

std::string with_advice(const std::string& cause, const Keeper& keeper) {
  if (keeper.held() >= 0)
    return fmt::format(
        "{}. It has left its path, and process {} holds it; to give it up, end that and stop any unit", cause,
        keeper.pid());
  if (Trustee::instance().held("store") < 0) return cause;
  return cause + ". It has left its path, and systemd holds it; to give it up, stop the unit";
}

layout::Claim own_claim(const DonorOptions& options) {
  return claim_of(options.cluster_keys.held().front()->key, options.listen, options.name);
}

Result<TmpfsMedium::Options> medium_options(const DonorOptions& options, Keeper& keeper) {
  const auto left_file = store_to_go_on_from(options, keeper);
  FARFENCE_TRY(left_file);
  return TmpfsMedium::Options{.length = layout::bytes_for(extents_of(options)),
                              .claim = own_claim(options),
                              .bounds = own_memory_bounds(),
                              .has_hidden_cgroups = has_hidden_cgroups(),
                              .unbacked = options.unbacked,
                              .left_file = *left_file};
}

// Any user could bind a port that was free for a moment.
Result<net::UdpSocket> claim_port(Address address) {
  Trustee& trustee = Trustee::instance();
  if (auto left = net::UdpSocket::share(trustee.held("port"), address); left && left->address() == address)
    return left;
  trustee.release("port");
  return net::UdpSocket::bind(address);
}

class StoredHistories final : public net::HistoryKeeper {
 public:
  explicit StoredHistories(Store& store) : store_(store) {}

  [[nodiscard]] net::Step recall(const CallerId& host, uint64_t history) const override {
    const layout::LastStep step = store_.last_step(host, history);
    return {step.number, step.answers, step.mark};
  }
  void keep(const CallerId& host, uint64_t history, const net::Step& step) override {
    store_.keep_step(host, {history, step.number, step.answers, step.mark});
  }

 private:
  Store& store_;
};

Result<> serve(const DonorOptions& options, Store& store, int port, int stop_fd,
               const std::function<void(Address)>& on_ready) {
  const auto link = net::make_link(options.injection);
  const auto gauge = std::make_shared<net::LinkGauge>(options.link_bits_per_second);
  StoredHistories histories(store);
  const auto listener = net::Listener::create({.cluster_keys = options.cluster_keys,
                                               .address = options.listen,
                                               .link = link,
                                               .gauge = gauge,
                                               .urgent_sockets = Readers::most_threads(Traffic::urgent),
                                               .batch_sockets = Readers::most_threads(Traffic::batch),
                                               .bound_socket = port,
                                               .keeper = &histories,
                                               .identity_key = options.identity_key});
  FARFENCE_TRY(listener);
  const auto caller =
      net::Caller::create({options.cluster_keys, options.identity_key, options.listen.ip, link, gauge});
  FARFENCE_TRY(caller);

  const Address address = (*listener)->address();
  const auto members = std::make_shared<Members>();
  // Donors that share a machine, and so perhaps that folder, have different stores.
  const MembersFile members_file(
      options.identity_dir / fmt::format("members-{:08x}.json", wire::digest_of(options.store_path.native())),
      options.cluster_keys, *members);
  Donor donor({.name = Name::from(options.name),
               .failure_domain = Name::from(options.failure_domain),
               .address = address,
               .seeds = options.seeds,
               .link_bits_per_second = static_cast<uint64_t>(8 * gauge->rate()),
               .date = date_now,
               .frees_ended_boots = options.frees_ended_boots,
               .keeps_room_for_domain = options.keeps_room_for_domain,
               .members = members},
              store);
  gauge->report_to([&](double rate) { donor.set_link_rate(rate); });
  const auto resolver = net::keep_resolving(options.seed_names, [&](Address seed) { donor.add_seed(seed); });
  Server server(donor, **listener, options.polls, options.cluster_keys, options.operators_file);
  on_ready(address);
  spdlog::info("donor listens on {}; store {:016x} has {} of {} committed", address, store.identity(),
               format_size(store.committed_extents() * kExtentBytes),
               format_size(store.size_extents() * kExtentBytes));
  return server.run(**caller, stop_fd);
}

void keep_memory(Store& store, TmpfsMedium& medium, const std::stop_token& stop) {
  begin_thread("donor-memory");
  set_precedence(Precedence::ordinary);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::condition_variable_any rest; !stop.stop_requested();) {
    if (!medium.map_next() && !store.tend_memory()) rest.wait_for(lock, stop, 250ms, [] { return false; });
  }
}

auto about_store(const DonorOptions& options, const Keeper& keeper) {
  return [&](const std::string& cause) {
    return fmt::format("cannot use the store {}: {}", options.store_path.string(),
                       with_advice(cause, keeper));
  };
}

Result<> open_and_serve(const DonorOptions& options, TmpfsMedium& medium, Keeper& keeper, int port,
                        int signal_fd, const std::function<void(Address)>& on_ready) {
  const auto store = Store::open(medium, {extents_of(options), random_value<uint64_t>() | 1,
                                          random_value<uint64_t>() / 2 + 1, own_claim(options)});
  // Hosts would take a donor with nothing to lend for a tiny one.
  constexpr uint32_t kLentAtOnce = (256 << 20) / kExtentBytes;
  while (store->extents_with_memory() < kLentAtOnce && store->taking_memory()) store->tend_memory();

  std::jthread tender([&](const std::stop_token& stop) { keep_memory(*store, medium, stop); });
  StoreWatch watch(options.store_path, medium, *store, keeper, signal_fd);
  FARFENCE_TRY(serve(options, *store, port, watch.halt_fd(), on_ready));
  tender = {};
  return watch.save().map_error(about_store(options, keeper));
}

}  // namespace

uint64_t memory_needed(const DonorOptions& options) {
  return memory_for_store(layout::bytes_for(extents_of(options)));
}

Result<> check_store(const DonorOptions& options) {
  Keeper keeper(options.store_path, options.listen);
  return medium_options(options, keeper)
      .and_then([&](const auto& how) { return TmpfsMedium::check(options.store_path, how); })
      .map_error([&](const std::string& cause) { return with_advice(cause, keeper); });
}

Result<> run_donor(const DonorOptions& options, const std::function<void(Address)>& on_ready) {
  const auto signals = catch_stop_signals();
  FARFENCE_TRY(signals);
  start_log_writer();
  const absl::Cleanup before_the_last_word = [] { await_log(); };
  Keeper keeper(options.store_path, options.listen);
  const auto medium =
      medium_options(options, keeper)
          .and_then([&](const auto& how) { return TmpfsMedium::open(options.store_path, how); })
          .map_error(about_store(options, keeper));
  FARFENCE_TRY(medium);
  (*medium)->survive_bus_errors();
  const auto port = claim_port(options.listen);
  FARFENCE_TRY(port);
  const auto announce_and_entrust = [&](Address address) {
    on_ready(address);
    Trustee::instance().entrust("store", (*medium)->open_unlocked().get());
    Trustee::instance().entrust("port", port->fd());
  };
  // It goes round again after the store has been copied to its path.
  while (!signals->readable())
    FARFENCE_TRY(open_and_serve(options, **medium, keeper, port->fd(), signals->get(), announce_and_entrust));
  if (const Result<> left = leave_store_at_its_path(**medium, keeper); !left) {
    spdlog::error("this donor's store is not at its path: {}", left.error());
  } else {
    Trustee::instance().release("store");
  }
  return {};
}

}  // namespace farfence::donor
