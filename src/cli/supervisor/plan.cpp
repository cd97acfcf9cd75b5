#include "cli/supervisor/plan.h"

#include "cli/patiently.h"
#include "cli/terminal.h"

namespace farfence::cli {
namespace {

bool are_same(const Settings& one, const Settings& other) {
  return std::ranges::all_of(fleet_options() + host_options(), [&](const Option& option) {
    return one.texts(option.name) == other.texts(option.name);
  });
}

Legacy legacy_of(const Plan& plan) {
  Legacy legacy{.settings = plan.settings,
                .changes = plan.holdings.live->saved(),
                .keys = plan.holdings.keys.contents(),
                .can_reread_keys = plan.holdings.keys.can_reread()};
  auto& known = legacy.settings.known_addresses = {{plan.settings.get("listen"), {plan.options.listen}}};
  for (const net::SeedName& seed : plan.options.seed_names) {
    if (!seed.addresses.empty()) known[seed.text] = seed.addresses;
  }
  return legacy;
}

class Planner {
 public:
  // `ready` has passed the checks beside the last daemon.
  Planner(const Settings& flags, std::optional<Legacy> legacy, const Plan* ready = nullptr)
      : flags_(flags), legacy_(std::move(legacy)), ready_(ready) {}

  Result<Plan> plan(bool may_try_edits) {
    auto plan = patiently("the configuration file", flags_.read_again).and_then([&](Settings&& written) {
      if (!may_try_edits && !are_same(written, legacy_->settings))
        return Result<Plan>(fail("the last daemon did not come to serve with the edited ones"));
      return with_addresses(std::move(written)).and_then([&](const Settings& settings) {
        return checked(settings, /*are_inherited=*/false);
      });
    });
    if (!plan && legacy_) {
      fall_back(fmt::format("keeping the settings as they were: {}", plan.error()));
      plan = checked(legacy_->settings, /*are_inherited=*/true);
    }
    FARFENCE_TRY(plan);
    plan->has_fallen_back = has_fallen_back_;
    if (legacy_ && !are_same(plan->settings, legacy_->settings)) plan->proven = legacy_;
    return plan;
  }

 private:
  [[nodiscard]] bool is_as_before(const Settings& settings, std::string_view name) const {
    return legacy_ && legacy_->settings.get(name) == settings.get(name);
  }

  void fall_back(std::string_view cause) {
    complain(cause);
    has_fallen_back_ = true;
  }

  // The daemon follows its seeds' names, so only its own needs a new look.
  [[nodiscard]] Result<Settings> with_addresses(Settings settings) const {
    const auto listen = patiently("the name server", [settings] { return settings.resolve("listen"); });
    if (is_as_before(settings, "listen")) {
      settings.known_addresses = legacy_->settings.known_addresses;
    } else {
      FARFENCE_TRY(listen);
    }
    if (listen) settings.known_addresses[settings.get("listen")] = {*listen};
    return settings;
  }

  // As the last daemon would have followed the file.
  Result<net::ClusterKeys> keys_for(const Settings& settings) {
    const std::string file = settings.get("key-file");
    if (!is_as_before(settings, "key-file"))
      return patiently(file, [=] { return net::ClusterKeys::read(file); });
    const auto inherit = [&] { return net::ClusterKeys(file, legacy_->keys, legacy_->can_reread_keys); };
    auto keys = patiently(file, [keys = inherit()] { return keys.reread().map([&] { return keys; }); });
    if (keys) return keys;
    fall_back(keys.error());
    return inherit();
  }

  Result<LiveChanges> changes_for(const Settings& settings) {
    auto live = patiently("identity-dir", [settings] { return LiveChanges::read(settings); });
    if (live || !is_as_before(settings, "identity-dir")) return live;
    fall_back(fmt::format("keeping what `farfence set-host` had changed: {}", live.error()));
    return LiveChanges(settings, legacy_->changes);
  }

  Result<Plan> checked(Settings settings, bool are_inherited) {
    settings.read_again = flags_.read_again;
    const auto keys = keys_for(settings);
    FARFENCE_TRY(keys);
    const auto live = changes_for(settings);
    FARFENCE_TRY(live);
    Plan plan{settings,
              {*keys, std::make_shared<LiveChanges>(*live),
               are_inherited ? Holdings::Start::as_the_last_daemon : Holdings::Start::as_successor}};
    FARFENCE_TRY(is_ready_for(settings) ? bring_up_to_date(plan) : check_afresh(plan));
    return plan;
  }

  [[nodiscard]] bool is_ready_for(const Settings& settings) const {
    return ready_ != nullptr && are_same(settings, ready_->settings) &&
           settings.resolve("listen") == ready_->options.listen;
  }

  Result<> bring_up_to_date(Plan& plan) const {
    host::HostOptions& options = plan.options = ready_->options;
    options.seeds.clear();
    for (net::SeedName& seed : options.seed_names) {
      const auto known = plan.settings.known_addresses.find(seed.text);
      if (known != plan.settings.known_addresses.end()) seed.addresses = known->second;
      options.seeds.insert(options.seeds.end(), seed.addresses.begin(), seed.addresses.end());
    }
    return prepare_takeover(plan.settings, plan.holdings, options);
  }

  static Result<> check_afresh(Plan& plan) {
    FARFENCE_TRY(host_from(plan.settings).map([&](host::HostOptions&& read) { plan.options = read; }));
    FARFENCE_TRY(prepare_start(plan.settings, plan.holdings, plan.options));
    return host::prepare_to_succeed(plan.options);
  }

  const Settings& flags_;
  const std::optional<Legacy> legacy_;
  const Plan* ready_;
  bool has_fallen_back_ = false;
};

}  // namespace

std::function<void()> Plan::bequeath(const Post& post) {
  const auto will = std::make_shared<Will>(post, legacy_of(*this), proven);
  holdings.keys.report_changes_to(
      [will](const ClusterKeyFile& keys) { will->amend([&](Legacy& legacy) { legacy.keys = keys; }); });
  holdings.live->on_saved = [will](const LiveChanges::Changes& changes) {
    will->amend([&](Legacy& legacy) { legacy.changes = changes; });
  };
  for (net::SeedName& seed : options.seed_names) {
    seed.on_change = [will, name = seed.text](const std::vector<Address>& addresses) {
      will->amend([&](Legacy& legacy) { legacy.settings.known_addresses[name] = addresses; });
    };
  }
  return [will] { will->note_serving(); };
}

Result<Plan> stand_by(const Settings& flags, const Post& post, const std::function<void()>& on_turn) {
  std::optional<Plan> ready;
  bool has_stood_by = false;
  if (!post.try_turn()) {
    auto checked = Planner(flags, Legacy::at(post)).plan(/*may_try_edits=*/true);
    FARFENCE_TRY(checked);
    ready = std::move(*checked);
    if (ready->has_fallen_back) post.shared().fallen_back = getpid();
    has_stood_by = !post.try_turn();
    if (has_stood_by) post.await_turn();
  }
  on_turn();
  std::optional<Legacy> legacy = Legacy::at(post);
  if (!legacy && ready) legacy = legacy_of(*ready);  // A daemon of 0.7.0 leaves none.
  const bool may_try_edits = !legacy || !legacy->edits_are_on_trial;
  auto plan = Planner(flags, std::move(legacy), has_stood_by ? &*ready : nullptr).plan(may_try_edits);
  // Only one that was made beside the last daemon shows that no rival has started.
  if (plan && !(has_stood_by && plan->options.mark == ready->options.mark)) plan->options.mark = nullptr;
  return plan;
}

}  // namespace farfence::cli
