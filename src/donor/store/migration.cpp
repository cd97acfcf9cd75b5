#include "donor/store/migration.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <map>

#include "base/units.h"
#include "donor/store/store_file.h"

namespace farfence::donor {

namespace {

// Formats 1 and 2. Their headers begin, and their bodies are laid out, as today's.
namespace earlier {

constexpr uint64_t kLastVersion = 2;
constexpr uint64_t kBeingMigrated = 1000;  // Is added to the version, so that earlier releases keep off.

struct OwnerRecord {
  CallerId id;
  Name name;
  uint64_t boot;
  uint32_t incarnation;
  uint32_t home;
  uint64_t rescue_salt;
  uint64_t check;
};

struct CopyRecord {
  CallerId owner;
  uint64_t boot;
  wire::CopyId copy;
  uint64_t ticket;
  uint64_t check;

  [[nodiscard]] uint32_t body() const { return check % (1U << 24); }
  [[nodiscard]] uint8_t tenancy() const { return static_cast<uint8_t>(check >> 24); }
};

using Owners = std::array<OwnerRecord, 4096>;
using Records = std::array<CopyRecord, 64>;
constexpr uint32_t kNoBody = (1U << 24) - 1;
constexpr size_t kFirstGroup = kPageBytes + sizeof(Owners);
constexpr size_t kGroupBytes = sizeof(Records) + 64 * sizeof(layout::Body);

constexpr size_t offset_of_body(uint32_t body) {
  return kFirstGroup + body / 64 * kGroupBytes + sizeof(Records) + body % 64 * sizeof(layout::Body);
}

bool is_intact(const OwnerRecord& record) {
  return record.check == (XXH3_64bits(&record, offsetof(OwnerRecord, check)) | uint64_t{1} << 63);
}

bool is_intact(const CopyRecord& record) {
  const uint64_t hash = XXH3_64bits_withSeed(&record, offsetof(CopyRecord, check), record.check & UINT32_MAX);
  return record.check >> 32 == (hash | uint64_t{1} << 63) >> 32;
}

// A label may be one tenancy behind, and one that was written in format 1 may have no salt.
bool is_right_salt(uint64_t salt, uint64_t store_identity, const CopyRecord& record) {
  const uint64_t of_body =
      XXH3_64bits_withSeed(record.owner.data(), record.owner.size(), store_identity + record.body());
  const auto with = [&](uint8_t tenancy) { return of_body + uint64_t{tenancy} * kExtentPages; };
  return salt == 0 || salt == with(record.tenancy()) || salt == with(record.tenancy() - 1);
}

}  // namespace earlier

bool is_earlier(uint64_t version) { return version >= 1 && version <= earlier::kLastVersion; }

// It depends only on the earlier store's tables, which stay as they are until the end.
struct Plan {
  struct Move {
    earlier::CopyRecord from;
    layout::Tenancy to;
  };

  std::map<CallerId, layout::OwnerRecord> owners;
  std::vector<layout::CopyRecord> copies;
  std::map<uint32_t, Move> moves;  // By the earlier body.
};

std::vector<earlier::CopyRecord> read_copies(const Fd& file) {
  std::vector<earlier::CopyRecord> copies;
  earlier::Records records;
  const size_t length = stat_of(file).st_size;
  for (size_t group = earlier::kFirstGroup; group < length; group += earlier::kGroupBytes) {
    read_part(file, group, records);
    std::ranges::copy_if(records, std::back_inserter(copies),
                         [](const auto& record) { return earlier::is_intact(record); });
  }
  return copies;
}

// By host. One whose record is damaged is taken to be in the boot of one of its copies.
std::map<CallerId, earlier::OwnerRecord> read_owners(const Fd& file,
                                                     std::span<const earlier::CopyRecord> copies) {
  std::map<CallerId, earlier::OwnerRecord> owners;
  const auto records = std::make_unique<earlier::Owners>();
  read_part(file, kPageBytes, *records);
  for (const earlier::OwnerRecord& record : *records) {
    if (earlier::is_intact(record) && record.incarnation >= owners[record.id].incarnation)
      owners[record.id] = record;
  }
  for (const earlier::CopyRecord& copy : copies) {
    if (!wire::is_rescue(copy.copy) && !owners.contains(copy.owner)) owners[copy.owner].boot = copy.boot;
  }
  return owners;
}

Plan make_plan(const Fd& file, uint64_t identity) {
  const auto copies = read_copies(file);
  auto hosts = read_owners(file, copies);
  Plan plan;
  // A backup of a store in use can give one body to copies that are no clones. It is then nobody's.
  for (const earlier::CopyRecord& copy : copies) {
    auto& first = plan.moves.try_emplace(copy.body(), Plan::Move{.from = copy}).first->second.from;
    if (first.owner != copy.owner || first.tenancy() != copy.tenancy()) first.check = 0;
  }
  std::erase_if(plan.moves, [](const auto& move) {
    return move.first == earlier::kNoBody || move.second.from.check == 0;
  });
  Dice dice(identity, earlier::kBeingMigrated);
  for (uint32_t next = 0; auto& [body, move] : plan.moves) {
    const uint64_t salt = dice.next();
    move.to = {.body = next++, .salt = salt, .former_salt = salt};
  }

  for (const earlier::CopyRecord& copy : copies) {
    const earlier::OwnerRecord& host = hosts[copy.owner];
    layout::OwnerRecord owner{.id = copy.owner, .name = host.name};
    if (copy.boot == host.boot || wire::is_rescue(copy.copy)) {
      owner.incarnation = host.incarnation;
      owner.rescue_salt = host.rescue_salt;
    } else {  // An ended boot becomes an owner of its own.
      const uint64_t change = scramble(~copy.boot);
      for (size_t at = 0; at < sizeof change; ++at) owner.id[at] ^= static_cast<uint8_t>(change >> 8 * at);
    }
    plan.owners[owner.id] = owner;
    // Releases before 0.4.0 gave one odd ticket to many extents, whose pages donors would now mix.
    layout::CopyRecord record{.owner = owner.id,
                              .copy = copy.copy,
                              .ticket = copy.ticket % 2 == 0 ? copy.ticket : dice.next() << 1};
    if (const auto move = plan.moves.find(copy.body()); move != plan.moves.end())
      record.tenancies[0] = move->second.to;
    record.check = layout::check_of(record, 0);
    plan.copies.push_back(record);
  }
  return plan;
}

Result<> write_part(const Fd& file, size_t offset, std::span<const std::byte> part) {
  if (pwrite(file.get(), part.data(), part.size(), static_cast<off_t>(offset)) == std::ssize(part)) return {};
  return fail("its tmpfs has no room to migrate it; make some, and start again, which goes on from here");
}

Result<> write_tables(const Fd& draft, const Plan& plan, const layout::Header& old_header) {
  const auto front = std::make_unique<layout::Front>();
  layout::Header header{.magic = layout::kMagic,
                        .format_version = layout::kFormatVersion,
                        .identity = old_header.identity,
                        .draining = old_header.draining};
  header.check = layout::check_of(header);
  front->header = front->spare_header = header;
  for (size_t slot = 0; const auto& [id, owner] : plan.owners) {
    if (slot + 1 == layout::kMaxOwners) break;  // The rest are known from their copies.
    layout::write_record(front->owners[slot++], owner, layout::check_of(owner));
  }
  FARFENCE_TRY(write_part(draft, 0, layout::bytes_of(*front)));
  for (size_t slot = 0; slot < plan.copies.size(); slot += layout::kGroupRecords) {
    const auto rest = std::span(plan.copies).subspan(slot);
    FARFENCE_TRY(write_part(draft, layout::offset_of_record(slot),
                            std::as_bytes(rest.first(std::min<size_t>(rest.size(), layout::kGroupRecords)))));
  }
  return {};
}

// The labels are written last and leave the earlier store first. So a body with any there has not left it.
Result<> move_body(const Fd& file, const Fd& draft, uint64_t identity, const Plan::Move& move,
                   layout::Body& body) {
  const size_t from = earlier::offset_of_body(move.from.body());
  const size_t to = layout::offset_of_body(move.to.body);
  read_part(file, from, body.labels);
  if (std::ranges::any_of(body.labels, &layout::PageLabel::version)) {
    read_part(file, from + sizeof body.labels, body.pages);
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      layout::PageLabel& label = body.labels[offset];
      if (label.version == 0) continue;
      const uint64_t checksum = page_checksum({body.pages[offset], label.seal, 0}, label.version);
      if (earlier::is_right_salt(label.placed_checksum - checksum - offset, identity, move.from)) {
        label.placed_checksum = checksum + offset + move.to.salt;
      } else {
        label = {};
      }
    }
    FARFENCE_TRY(write_part(draft, to + sizeof body.labels, layout::bytes_of(body.pages)));
    FARFENCE_TRY(write_part(draft, to, layout::bytes_of(body.labels)));
  }
  punch(file, from, sizeof body);  // No signal interrupts this.
  return {};
}

// No release needs what they hold.
void free_unused_bodies(const Fd& file, const Plan& plan) {
  const size_t length = stat_of(file).st_size;
  for (uint32_t body = 0; earlier::offset_of_body(body) < length; ++body) {
    if (!plan.moves.contains(body)) punch(file, earlier::offset_of_body(body), sizeof(layout::Body));
  }
}

// Today's store has memory for every copy, and an earlier one may be sparse.
Result<> check_room(const Fd& file, const Plan& plan) {
  const size_t groups = stat_of(file).st_size / earlier::kGroupBytes + 1;
  const uint64_t needed = earlier::kFirstGroup + groups * sizeof(earlier::Records) + kPageBytes +
                          layout::bytes_for(std::max(plan.copies.size(), plan.moves.size() + 1));
  const uint64_t held = stat_of(file).st_blocks * S_BLKSIZE;
  const uint64_t free = free_bytes_beside(file);
  if (needed <= held || needed - held <= free) return {};
  return fail("its tmpfs lacks {} to migrate it; make that room, or drain the donor with its earlier release",
              format_size(needed - held - free));
}

// Both headers are in one page, so one write changes them together.
Result<> mark_as_being_migrated(const Fd& file, layout::Header header) {
  header.format_version += earlier::kBeingMigrated;
  header.check = layout::check_of(header);
  const auto front = read_front(file);
  front->header = front->spare_header = header;
  return write_part(file, 0, layout::bytes_of(*front).first(kPageBytes));
}

}  // namespace

bool is_length_of_earlier_store(size_t length) {
  return length > earlier::kFirstGroup && (length - earlier::kFirstGroup) % earlier::kGroupBytes == 0;
}

std::filesystem::path migration_draft_of(const std::filesystem::path& path) {
  return path.string() + ".migrating";
}

Result<> check_migration(const Fd& file) {
  const auto header = layout::intact_header(*read_front(file));
  if (header && is_earlier(header->format_version))
    return check_room(file, make_plan(file, header->identity));
  if (!header || header->format_version == layout::kFormatVersion ||
      is_earlier(header->format_version % earlier::kBeingMigrated)) {
    return {};
  }
  return fail(
      "it has format version {} and this program reads versions 1 to {}; drain the donor with the program "
      "that wrote it, then remove the file",
      header->format_version, layout::kFormatVersion);
}

Result<Fd> migrate(const std::filesystem::path& path, Fd file) {
  FARFENCE_TRY(check_migration(file));
  const auto header = layout::intact_header(*read_front(file));
  if (!header || header->format_version == layout::kFormatVersion) return file;

  const Plan plan = make_plan(file, header->identity);
  const std::filesystem::path draft_path = migration_draft_of(path);
  const bool is_first_try = is_earlier(header->format_version);
  if (is_first_try) unlink(draft_path.c_str());
  spdlog::info("migrating {} of pages from store format {} to {}",
               format_size(plan.moves.size() * kExtentBytes),
               header->format_version % earlier::kBeingMigrated, layout::kFormatVersion);
  auto opened = open_locked(draft_path, Strangers::moved_aside);
  FARFENCE_TRY(opened);
  Fd draft = std::move(*opened);
  if (ftruncate(draft.get(), static_cast<off_t>(layout::bytes_for(plan.copies.size()))) != 0)
    return fail_errno("cannot make {}", draft_path.string());
  free_unused_bodies(file, plan);
  FARFENCE_TRY(write_tables(draft, plan, *header));
  if (is_first_try) FARFENCE_TRY(mark_as_being_migrated(file, *header));
  const auto buffer = std::make_unique<layout::Body>();
  for (const auto& [body, move] : plan.moves)
    FARFENCE_TRY(move_body(file, draft, header->identity, move, *buffer));
  if (rename(draft_path.c_str(), path.c_str()) != 0)
    return fail_errno("cannot rename {}", draft_path.string());
  return draft;
}

}  // namespace farfence::donor
