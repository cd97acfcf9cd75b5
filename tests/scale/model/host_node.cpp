#include "model/host_node.h"

#include <numeric>
#include <stdexcept>

#include "host/fleet/process_groups.h"

namespace farfence::scale {
namespace {

host::FleetOptions for_host(Task& host, host::FleetOptions options) {
  options.incarnation = kIncarnation;
  options.wake = [&host] { host.wake(); };
  return options;
}

}  // namespace

Process::Process(HostNode& host, uint32_t extents, size_t copies)
    : Task(host.network.timeline),
      Socket(host.network, host.node),
      fleet_(host.fleet),
      extents_(extents),
      replicas_(Mapping::zeroed(sizeof(host::PartitionRecord)), Fd(), host.fleet),
      repair_(replicas_.map, replicas_.grants, host.fleet, *this) {
  replicas_.record.ticket = wire::kTicketsOfProcess * (host.processes.size() + 1);
  replicas_.record.extra_copies = copies - kLeastCopies;
  wake();
}

Instant Process::step(Instant now) {
  map().refresh();
  if (!ready_) commit(now);
  misses_ += misses_per_second * to_seconds(now - std::exchange(stepped_at_, now));
  map().groups().note_misses(std::llround(misses_), now);
  Instant due = repair_.run(outgoing_, now);
  // The model's pages have no seals, so reading them back costs it nothing.
  while (const auto wanted = map().agenda().take_read_back()) {
    if (map().find(wanted->first, wanted->second) == nullptr) continue;
    map().note_read(wanted->first, wanted->second, host::PageSet().set());
    map().note_change(wanted->first);
    due = now;
  }
  due = std::min(due, replicas_.grants.send(outgoing_, now));
  outgoing_.flush(*this);
  return ready_ ? due : std::min(due, now + 1ms);
}

void Process::commit(Instant now) {
  if (!commitment_) {
    std::vector<Extent> all(extents_);
    std::iota(all.begin(), all.end(), 0);
    commitment_.emplace(map(), replicas_.grants, fleet_, std::move(all), Claim::latency);
  }
  const auto verdict = commitment_->step(now);
  if (!verdict) return;
  if (*verdict != channel::Refusal::none) throw std::runtime_error("the donors refused to hold that much");
  commitment_.reset();
  for (Extent extent = 0; extent < extents_; ++extent) replicas_.record.extents[extent].written = true;
  ready_ = true;
}

void Process::receive(const Arrival& arrival, Instant now) {
  wire::Reader reader(arrival.message);
  const wire::Header& header = *reader.take<wire::Header>();
  if (header.kind == wire::Kind::grant) {
    replicas_.grants.on_reply(header, reader);
  } else {
    repair_.on_reply(header, reader, now);
  }
  if (ready_) wake();
}

void Process::relied_on(Extent /*extent*/, host::ExtentVersions& versions) const { versions.fill(kVersion); }

void Process::lose(Page /*page*/, wire::Version /*version*/) { throw std::runtime_error("a page was lost"); }

HostNode::HostNode(Network& its_network, host::FleetOptions options, bool paced)
    : Task(its_network.timeline),
      Socket(its_network, its_network.add_node()),
      fleet(*record_.as<host::HostRecord>(), for_host(*this, std::move(options))),
      link(0) {
  if (paced) node.gauge.report_to([this](double rate) { link.set_rate(rate); });
}

Instant HostNode::step(Instant now) {
  if (now < node.processor.free_at()) return node.processor.free_at();
  const Instant due = fleet.tick(*this, now);
  if (std::exchange(announced_, fleet.revision()) != announced_) {
    for (Process& process : processes) process.wake();
  }
  return due;
}

void HostNode::receive(const Arrival& arrival, Instant now) {
  fleet.on_reply(arrival.from.node.address(), arrival.message,
                 arrival.traffic == Traffic::control ? now : arrival.at);
  wake();
}

}  // namespace farfence::scale
