#include "sim/promises.h"

#include <cstring>

#include "host/fleet/wants.h"
#include "sim/model/program.h"

namespace farfence::sim {
namespace {

constexpr Duration kRegainWithin = 100ms;

// Whether only the donors can have the page's latest contents for good.
bool rests_on_donors(const Process& process, Page page) {
  return process.latest[page] != 0 && !process.memory[page].dirty() && !process.in_outbox.contains(page) &&
         !process.beyond_saving[page];
}

bool has_label(const DonorNode& donor, const donor::layout::CopyRecord& copy, const Process& process,
               Page page) {
  const donor::layout::Body* body = donor.body_of(copy);
  const wire::Version version = process.record->versions[page];
  return body != nullptr && version != 0 && body->labels[page % kExtentPages].version == version;
}

bool holds(const DonorNode& donor, const donor::layout::CopyRecord& copy, const PageSealer& sealer,
           const Process& process, Page page) {
  if (!has_label(donor, copy, process, page)) return false;
  const donor::layout::Body* body = donor.body_of(copy);
  const donor::layout::PageLabel& label = body->labels[page % kExtentPages];
  const wire::SealedPage sealed{body->pages[page % kExtentPages], label.seal};
  const uint64_t salt = label.placed_checksum - page % kExtentPages - page_checksum(sealed, label.version);
  std::array<std::byte, kPageBytes> plain;
  return (salt == copy.tenancy().salt || salt == copy.tenancy().former_salt) &&
         sealer.open(page, label.version, sealed, plain.data()) &&
         word_in(plain.data()) == process.latest[page];
}

bool some_second_lacks_room(const host::Fleet& fleet) {
  return fleet.wants.any_shortfall() && std::ranges::any_of(fleet.view(), [](const host::DonorView& donor) {
           return donor.wanted.before(wire::Need::further) != 0;
         });
}

}  // namespace

const HostNode& Promises::host_of(const Process& process) const {
  return *std::ranges::find_if(hosts_, [&](const HostNode& host) { return host.state().id == process.host; });
}

// Those in its slots, and its spares.
std::set<wire::CopyId> Promises::names_of(const Process& process, Extent extent) const {
  const auto earlier = spares_.find({process.name, extent});
  std::set names = earlier != spares_.end() ? earlier->second : std::set<wire::CopyId>();
  if (process.map != nullptr) {
    for (const host::Copy& spare : process.map->spares(extent)) names.insert(spare.id());
  }
  for (const host::CopyRef named : process.record->extents[extent].copies) names.insert(named.id);
  names.erase(0);
  return names;
}

Promises::NamedCopies Promises::copies_of(const Process& process, Extent extent) const {
  // Rescues cannot stand in for a host's own two copies.
  if (damaged.count() > 1) return copies_by_ticket(process, extent);
  NamedCopies copies;
  for (const wire::CopyId name : names_of(process, extent)) {
    for (const DonorNode& donor : donors_) {
      for (const auto* copy : donor.find_copy(process.host, name)) copies.push_back({&donor, copy});
    }
  }
  return copies;
}

Promises::NamedCopies Promises::copies_by_ticket(const Process& process, Extent extent) const {
  const uint64_t ticket = wire::ticket_of(process.record->first_ticket(), extent);
  NamedCopies copies;
  for (const DonorNode& donor : donors_) {
    for (const auto* copy : donor.find_ticket(process.host, ticket)) copies.push_back({&donor, copy});
  }
  return copies;
}

Promises::DonorSet Promises::holders_among(const NamedCopies& copies, const PageSealer& sealer,
                                           const Process& process, Page page) {
  DonorSet holders;
  for (const auto [donor, copy] : copies) {
    if (holds(*donor, *copy, sealer, process, page)) holders.set(donor->plan().id);
  }
  return holders;
}

std::map<Page, Promises::DonorSet> Promises::holders_of(const Process& process, Extent extent) const {
  const NamedCopies copies = copies_by_ticket(process, extent);
  const PageSealer sealer(process.record->key);
  std::map<Page, DonorSet> holders;
  for (Page page = used_pages(extent).first; page < used_pages(extent).end(); ++page) {
    if (rests_on_donors(process, page)) holders[page] = holders_among(copies, sealer, process, page);
  }
  return holders;
}

size_t Promises::domains_of(DonorSet donors) const {
  DonorSet domains;
  for (const DonorNode& donor : donors_) {
    if (donors[donor.plan().id]) domains.set(donor.plan().domain);
  }
  return domains.count();
}

// ---- Two copies before a frame is reused, and from then on.

void Promises::check_stored(Process& process, PageRange pages, const NamedCopies& copies) {
  const PageSealer sealer(process.record->key);
  for (Page page = pages.first; page < pages.end(); ++page) {
    if (!rests_on_donors(process, page)) continue;
    require(process.record->versions[page] < host::kLostMark,
            "two copies: page {} of {} is given up while a donor holds it", page, process.name);
    const DonorSet holders = holders_among(copies, sealer, process, page);
    check_third_copy(process, page, holders);
    if (damaged.count() > 1) {
      require(holders.any() || !one_loss_at_a_time, "last copy: no store has page {} of {}", page,
              process.name);
      process.beyond_saving[page] = holders.none();
    } else if (!in_two_domains(holders | damaged)) {
      throw Violation(fmt::format("two copies: page {} of {} is held by donors {}; damaged are {}", page,
                                  process.name, holders.to_string(), damaged.to_string()));
    }
  }
}

// A page has three copies whenever its host says so, and only damage takes one away again, or another
// page's need of the room.
void Promises::check_third_copy(const Process& process, Page page, DonorSet holders) {
  if (process.record->copies() == kLeastCopies) return;
  wire::Version& claimed = stored_thrice_[{process.name, page}];
  const Extent extent = extent_of(page);
  if (process.map != nullptr && process.map->whole(extent) &&
      !(damage_needs_checks && process.map->tally().totals().unchecked != 0))
    claimed = process.record->versions[page];
  if (stage_.now() < thirds_may_yield_until_ && (process.map == nullptr || !process.map->whole(extent)))
    claimed = 0;
  require(claimed != process.record->versions[page] || domains_of(holders | damaged) >= 3,
          "three copies: page {} of {} is held by donors {}; damaged are {}", page, process.name,
          holders.to_string(), damaged.to_string());
}

// Third copies may still be on their way, or lie unchecked on the donor that was damaged.
void Promises::end_damage() {
  damaged.reset();
  rotting.reset();
  damage_needs_checks &= std::ranges::any_of(
      hosts_, [](const HostNode& host) { return host.daemon()->fleet.thirds().missing != 0; });
  stored_thrice_.clear();
}

void Promises::check_page(Process& process, Page page) {
  if (!covers(process) || !rests_on_donors(process, page)) return;
  check_stored(process, {page, 1}, copies_of(process, extent_of(page)));
}

void Promises::check_freed_frames(Process& process) {
  const channel::Channel& channel = process.channel();
  for (auto at = process.in_outbox.begin(); at != process.in_outbox.end();) {
    const auto [page, moved] = *at;
    if (channel.outbox_pages[moved.slot] == page + 1 || moved.issued > channel.orders[moved.order].settled) {
      ++at;
      continue;
    }
    at = process.in_outbox.erase(at);
    ++stage_.tally["a dirty frame is freed"];
    check_page(process, page);
  }
}

void Promises::after_daemon_step(const Service& service) {
  Process& process = service.process();
  if (!covers(process) || process.has_exited) return;
  if (some_second_lacks_room(host_of(process).daemon()->fleet)) thirds_may_yield_until_ = stage_.now() + 1s;
  check_freed_frames(process);
  const auto [entry, is_new] = watches_.try_emplace({process.name, host_of(process).state().incarnation});
  Watch& watch = entry->second;
  for (Extent extent = 0; extent < kExtents; ++extent) {
    // A child's clones are older than the child, and may both have been damaged already.
    if (is_new && damaged.count() > 1) check_extent(process, extent);
    bool dropped_a_copy = false;
    for (size_t slot = 0; slot < host::kMaxCopies; ++slot) {
      const host::CopyRef now = process.record->extents[extent].copies[slot];
      const host::CopyRef before = std::exchange(watch.copies[extent][slot], now);
      dropped_a_copy |= before.id != 0 && before.id != now.id;
    }
    std::set<wire::CopyId>& spares = spares_[{process.name, extent}];
    const size_t spares_before = spares.size();
    if (process.map->is_restored() && (!process.map->committed(extent) || process.map->whole(extent)))
      spares.clear();
    for (const host::Copy& spare : process.map->spares(extent)) spares.insert(spare.id());
    dropped_a_copy |= spares.size() < spares_before;
    if (dropped_a_copy) check_extent(process, extent);
    check_copies_that_count(process, extent);
  }
  check_reservation(service, watch);
  check_sums(*host_of(process).daemon());
}

// A fork's clones are in no process's map yet, but count in the fleet's sums.
void Promises::check_sums(const Daemon& daemon) const {
  if (daemon.is_doomed() || stage_.schedule.any_preempted()) return;
  require(daemon.cache().books_balance(), "books: the frames of {} differ from a recount", daemon.host.name);
  host::ExtentSums sums;
  bool has_clones = false;
  for (const Service& service : daemon.services()) {
    const Process& process = service.process();
    if (!process.map->is_restored()) return;
    const std::optional<host::ExtentSums> own = process.map->tally().recount();
    require(own.has_value(), "books: the totals of {} differ from a recount", process.name);
    sums += *own;
    has_clones |= process.program->is_forking() || !covers(process);
  }
  require(has_clones || sums == daemon.fleet.sums(), "books: the sums of {} differ from a recount",
          daemon.host.name);
}

// Unless the host has yet to hear of its donor's present generation, a copy that counts has every page.
void Promises::check_copies_that_count(const Process& process, Extent extent) const {
  if (!process.map->committed(extent)) return;
  for (const host::Copy& copy : process.map->copies(extent)) {
    if (!copy.complete || (copy.unchecked && damage_needs_checks)) continue;
    const auto donor = std::ranges::find_if(donors_, [&](const DonorNode& node) {
      return node.store() != nullptr && node.store()->generation(stage_.network.caller_of(process.host)) ==
                                            process.map->view()[copy.donor()].generation;
    });
    if (donor == donors_.end() || rotting[donor->plan().id]) continue;
    const DonorNode::Records records = donor->find_copy(process.host, copy.id());
    const std::optional<PageSealer> sealer =
        copy.unchecked ? std::optional<PageSealer>(process.record->key) : std::nullopt;
    if (copy.unchecked) ++stage_.tally["a copy counts before it is checked"];
    for (Page page = used_pages(extent).first; page < used_pages(extent).end(); ++page) {
      if (!rests_on_donors(process, page) || process.record->versions[page] >= host::kLostMark) continue;
      const auto has_page = [&](const donor::layout::CopyRecord* record) {
        return sealer ? holds(*donor, *record, *sealer, process, page)
                      : has_label(*donor, *record, process, page);
      };
      require(std::ranges::any_of(records, has_page), "two copies: {} counts as {}, and lacks page {} of {}",
              donor->name(), copy.unchecked ? "labelled right" : "checked", page, process.name);
    }
  }
}

// A donor takes something away only by freeing a copy or by writing over a page.
void Promises::after_request(const wire::Header& header, wire::Reader request) {
  const auto for_named = [&](wire::CopyId copy, const auto& check) {
    for (const HostNode& host : hosts_) {
      for (const auto& process : host.state().processes) {
        for (Extent extent = 0; extent < kExtents && !process->has_exited; ++extent) {
          if (names_of(*process, extent).contains(copy)) check(*process, extent);
        }
      }
    }
  };
  if (header.kind == wire::Kind::free) {
    for (const wire::FreeItem& item : request.take<wire::FreeItem>(header.count)) {
      for_named(item.copy, [&](Process& process, Extent extent) { check_extent(process, extent); });
    }
  } else if (header.kind == wire::Kind::write) {
    for (const wire::PageItem& item : request.take<wire::PageItem>(header.count)) {
      for_named(item.copy, [&](Process& process, Extent extent) {
        check_page(process, first_page_of(extent) + item.offset);
      });
    }
  }
}

void Promises::check_everything() {
  for (const HostNode& host : hosts_) {
    for (const auto& process : host.state().processes) {
      for (Extent extent = 0; extent < kExtents; ++extent) check_extent(*process, extent);
    }
  }
}

// ---- No commitment without room at two donors.

void Promises::check_extent(Process& process, Extent extent) {
  if (!covers(process) || process.has_exited || !process.committed[extent]) return;
  const NamedCopies copies = copies_of(process, extent);
  DonorSet granted;
  for (const NamedCopy& copy : copies) granted.set(copy.donor->plan().id);
  require(damaged.count() > 1 || in_two_domains(granted | damaged) || process.on_touch[extent],
          "commitment: extent {} of {} is committed, but granted only by donors {}", extent, process.name,
          granted.to_string());
  check_stored(process, used_pages(extent), copies);
}

// For an extent that has just been written.
void Promises::check_room(const Process& process, Extent extent) const {
  if (!covers(process) || !process.on_touch[extent] || damaged.count() > 1) return;
  DonorSet granted;
  for (const NamedCopy& copy : copies_of(process, extent)) {
    if (copy.record->tenancy().read_only == 0) granted.set(copy.donor->plan().id);
  }
  require(in_two_domains(granted | damaged),
          "commitment: extent {} of {} is written, but has room only on donors {}", extent, process.name,
          granted.to_string());
}

// New room for three copies needs three domains.
bool Promises::may_lack_room(const Process& process) const {
  if (damaged.count() > 1 && process.map != nullptr && process.map->tally().has_homeless_extent())
    return true;
  DonorSet living;
  for (const DonorNode& donor : donors_) living[donor.plan().id] = donor.store() != nullptr;
  uint32_t taken = 0;
  for (const DonorNode& donor : donors_)
    taken += donor.store() != nullptr ? donor.store()->committed_extents() : 0;
  return process.run->commit == channel::Commit::touch &&
         (room_is_scarce || process.record->copies() > std::max(domains_of(living), kLeastCopies) ||
          taken > kLargestCapacity / 2);
}

// ---- A process reads its own latest write.

void Promises::on_read(Process& process, Page page) const {
  require(!covers(process) || process.memory[page].word == process.latest[page],
          "latest write: page {} of {} reads {:x}, not {:x}", page, process.name, process.memory[page].word,
          process.latest[page]);
}

void Promises::on_bus_error(Process& process, Page page) {
  stage_.note(process.name, "gets SIGBUS for a lost page");
  require(!covers(process) || process.beyond_saving[page], "latest write: page {} of {} raises SIGBUS", page,
          process.name);
}

void Promises::on_stopped(Process& process, std::string_view reason) const {
  const bool for_parent = reason.find("its parent") != std::string_view::npos;
  if (may_lack_room(process) && (for_parent || reason.starts_with("cannot write"))) {
    stage_.note(process.name, for_parent ? "is killed for its parent's room" : "is killed for lack of room");
    process.has_exited = true;
    return;
  }
  require(!covers(process), "progress: {} was stopped: {}", process.name, reason);
}

// ---- A reservation holds.

void Promises::before_eviction(Process& process, Page page, channel::Action action) {
  if (!covers(process)) return;
  const Frame& frame = process.memory[page];
  require(action == channel::Action::move ? frame.mapped() : !frame.dirty(),
          "two copies: page {} of {} is ordered out in the wrong way", page, process.name);
  const Watch& watch = watches_[{process.name, host_of(process).state().incarnation}];
  if (!watch.reservation_in_hand || !process.is_owner || process.program->is_flushing()) return;
  require(process.memory.mapped() > process.run->reserve_bytes / kPageBytes,
          "reservation: eviction leaves {} with {} pages", process.name, process.memory.mapped() - 1);
}

void Promises::check_reservation(const Service& service, Watch& watch) {
  const Process& process = service.process();
  if (process.run->reserve_bytes == 0) return;
  const auto is_done = [](const channel::Order& order) { return order.done == order.issued; };
  if (!watch.reservation_in_hand) {
    watch.reservation_in_hand = std::ranges::all_of(process.channel().orders, is_done) &&
                                service.run().cache->reservation_in_hand().value_or(false);
    watch.reservation_held_at = stage_.now();
  }
  // Reserved frames are drawn on as they are needed, so a run is short only once it has filled what it has.
  // What its children have does not count for the owner.
  uint64_t frames = 0;
  uint64_t used = 0;
  for (const Service& other : host_of(process).daemon()->services()) {
    if (process.is_owner ? &other != &service : &other.run() != &service.run()) continue;
    frames += other.frames().allowance();
    used += other.process().memory.mapped() + other.process().in_outbox.size();
  }
  const bool excused = !watch.reservation_in_hand || used < frames ||
                       stage_.now() < host_of(process).state().paused_until + 1ms;
  if (frames >= process.run->reserve_bytes / kPageBytes || excused) watch.reservation_held_at = stage_.now();
  require(stage_.now() - watch.reservation_held_at <= kRegainWithin,
          "reservation: the run of {} has {} frames", process.name, frames);
}

// ---- Repair.

bool Promises::has_noticed_damage(const Daemon& daemon) const {
  if (stage_.now() < daemon.host.paused_until + 10ms) return false;
  const std::vector<host::DonorReport> reports = daemon.fleet.report();
  return std::ranges::all_of(donors_, [&](const DonorNode& donor) {
    return !damaged[donor.plan().id] || std::ranges::none_of(reports, [&](const host::DonorReport& seen) {
      return seen.view.up() && seen.name == donor.name() &&
             (donor.store() == nullptr ||
              donor.store()->generation(stage_.network.caller_of(daemon.host.id)) != seen.view.generation);
    });
  });
}

bool Promises::hosts_claim_recovery() {
  return std::ranges::all_of(hosts_,
                             [&](const HostNode& host) {
                               return host.daemon() != nullptr && !host.daemon()->is_doomed() &&
                                      has_noticed_damage(*host.daemon());
                             }) &&
         hosts_claim_two_copies();
}

bool Promises::hosts_claim_two_copies() {
  return std::ranges::all_of(hosts_, [&](const HostNode& host) {
    const Daemon* daemon = host.daemon();
    return daemon != nullptr && !daemon->is_doomed() &&
           std::ranges::all_of(daemon->services(), [&](const Service& service) {
             const host::PartitionReport report = service.report();
             return report.single_copy_extents == 0 &&
                    (report.unchecked_extents == 0 || !damage_needs_checks);
           });
  });
}

}  // namespace farfence::sim
