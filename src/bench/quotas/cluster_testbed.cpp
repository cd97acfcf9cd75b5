#include "bench/quotas/cluster_testbed.h"

#include <csignal>
#include <list>

#include "base/mapping.h"
#include "bench/harness/cluster.h"
#include "bench/harness/pace.h"
#include "bench/must.h"
#include "bench/quotas/player.h"

namespace farfence::bench {
namespace {

Command command_for(const Cluster& cluster, const Program& program) {
  const Command goal =
      program.slowdown != 0 ? Command{fmt::format("--slowdown={}", program.slowdown)} : Command{};
  return cluster.command("run") + goal +
         Command{"--name=" + program.name,
                 fmt::format("--reserve={}", program.reserve_frames * kPageBytes),
                 fmt::format("--limit={}", program.limit_frames * kPageBytes),
                 program.latency ? "--class=latency" : "--class=batch",
                 "--",
                 sibling_program("farfence-bench"),
                 "workload",
                 "play",
                 nlohmann::json(program).dump()};
}

ClusterOptions options_for(const HostSpec& spec) {
  ClusterOptions options{.cache_bytes = spec.cache_frames * kPageBytes, .damping = spec.damping};
  options.fit_donors(spec.far_bytes);
  return options;
}

class Player {
 public:
  Player(const Cluster& cluster, const Program& program)
      : name_(program.name),
        file_(new_shared_file(sizeof(Scoreboard))),
        board_(must(Mapping::shared(file_.get(), sizeof(Scoreboard)))),
        process_(command_for(cluster, program), file_.get(), kScoreboardFd) {}

  [[nodiscard]] const Scoreboard& board() const { return *board_.as<Scoreboard>(); }
  [[nodiscard]] const std::string& name() const { return name_; }
  void stop() const { must(kill(process_.pid(), SIGSTOP), "stop a program"); }
  void check() {
    if (const auto ending = process_.wait(0s)) give_up("{} ended: {}", name_, *ending);
  }

 private:
  std::string name_;
  Fd file_;
  Mapping board_;
  Process process_;
};

class ClusterTestbed final : public Testbed {
 public:
  explicit ClusterTestbed(const HostSpec& spec) : cluster_(options_for(spec)) {}

  void start(const std::vector<Program>& programs) override {
    for (const Program& program : programs) players_.emplace_back(cluster_, program);
    await("the programs to fill their memory", [&] {
      check();
      return std::ranges::all_of(players_, [](const Player& player) { return player.board().filled.load(); });
    });
  }

  void run_for(Duration duration) override {
    pause_for(duration);
    check();
  }

  void stop(const std::string& name) override { std::ranges::find(players_, name, &Player::name)->stop(); }

  void end(const std::string& name) override {
    players_.erase(std::ranges::find(players_, name, &Player::name));
  }

  [[nodiscard]] std::vector<Progress> progress() const override {
    std::vector<Progress> all;
    for (const Player& player : players_) {
      all.push_back({player.board().touches, player.board().fetched, player.board().quota_frames,
                     Duration(player.board().waited)});
    }
    return all;
  }

  [[nodiscard]] nlohmann::json explain(const std::string& name) const override {
    return nlohmann::json::parse(output_of(cluster_.command("explain") + Command{name, "--json"}));
  }

 private:
  void check() { std::ranges::for_each(players_, &Player::check); }

  Cluster cluster_;
  std::list<Player> players_;
};

}  // namespace

std::unique_ptr<Testbed> make_cluster_testbed(const HostSpec& spec) {
  return std::make_unique<ClusterTestbed>(spec);
}

}  // namespace farfence::bench
