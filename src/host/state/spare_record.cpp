#include "host/state/spare_record.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <thread>

#include "host/state/numbering.h"
#include "host/state/second_names.h"
#include "host/state/state_dir.h"
#include "host/state/table_room.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBytesBeforeDonors = offsetof(HostRecord, donors);

fs::path spare_of(const fs::path& state_dir) { return SecondNames(state_dir).folder() / "spare"; }

// Zeros stand for whatever the file lacks.
Mapping image_of(const fs::path& path, size_t bytes = sizeof(HostRecord)) {
  Mapping image = Mapping::zeroed(sizeof(HostRecord));
  const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::ignore = pread(file.get(), image.bytes().data(), bytes, 0);
  return image;
}

wire::Version latest_version_in(const fs::path& folder) {
  wire::Version latest = 0;
  for (const fs::path& path : StateDir::record_paths(folder)) {
    const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    wire::Version version = 0;
    std::ignore = pread(file.get(), &version, sizeof version, offsetof(PartitionRecord, latest_version));
    latest = std::max(latest, version);
  }
  return latest;
}

void trust_no_witness(HostRecord& record) {
  record.informed_at = Instant(1ns);
  for (DonorRecord& donor : std::span(record.donors).first(std::min<size_t>(record.donor_count, kMaxDonors)))
    donor.witness = 0;
}

void await_end_of_writes(const Fd& file) {
  const auto last_change = [&] {
    struct stat status{};
    fstat(file.get(), &status);
    return std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  };
  for (auto seen = last_change();;) {
    std::this_thread::sleep_for(100ms);
    if (const auto now = last_change(); std::exchange(seen, now) == now) return;
  }
}

}  // namespace

bool SpareRecord::is_needed(const Places& places) {
  const SecondNames names(places.state_dir);
  if (!names.is_ours()) return false;
  const Mapping spare_image = image_of(spare_of(places.state_dir), kBytesBeforeDonors);
  const HostRecord& spare = *spare_image.as<HostRecord>();
  if (spare.format != kStateFormat || spare.custody != StateDir::custody_of(names.folder())) return false;
  const wire::Version in_use = latest_version_in(names.folder());  // First, since a daemon may be running.
  const Mapping image = image_of(names.folder() / kHostRecordName, kBytesBeforeDonors);
  const HostRecord& record = *image.as<HostRecord>();
  const bool is_older = record.boot.id != spare.boot.id || record.boot.incarnation < spare.boot.incarnation ||
                        record.edition < spare.edition ||
                        (record.edition == spare.edition && record.last_version < in_use);
  return is_older && names.are_of_living_programs(places) &&
         StateDir::can_go_on_from(places, {.boot = spare.boot,
                                           .kernel_boot = spare.kernel_boot,
                                           .socket = spare.socket,
                                           .has_records = true});
}

// What changes without a new edition is put at its safest. The first page comes last, since it has the
// edition.
Result<> SpareRecord::write_back(const fs::path& state_dir) {
  const Mapping image = image_of(spare_of(state_dir));
  HostRecord& spare = *image.as<HostRecord>();
  skip_numbers_in_doubt(spare);
  trust_no_witness(spare);
  const fs::path path = SecondNames(state_dir).folder() / kHostRecordName;
  const Fd file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  await_end_of_writes(file);
  const auto write_part = [&](size_t start, size_t bytes) {
    return std::cmp_equal(pwrite(file.get(), &image.bytes()[start], bytes, static_cast<off_t>(start)), bytes);
  };
  if (!write_part(kBytesBeforeDonors, sizeof(HostRecord) - kBytesBeforeDonors) ||
      !write_part(0, kBytesBeforeDonors))
    return fail_errno("cannot mend {}", path.string());
  spdlog::warn("the host's file in {} was overwritten while programs ran, and is back from its spare",
               state_dir.string());
  return {};
}

void SpareRecord::remove(const fs::path& state_dir) {
  SecondNames(state_dir).remove(spare_of(state_dir).filename());
}

void SpareRecord::update(uint64_t revision) {
  if (!is_sound_ || std::exchange(revision_, revision) == revision) return;
  const size_t donors = std::min<size_t>(record_.donor_count, kMaxDonors);
  const auto bytes =
      std::as_bytes(std::span(&record_, 1)).first(kBytesBeforeDonors + (donors * sizeof(DonorRecord)));
  if (!saved_.empty() &&
      std::ranges::equal(bytes.subspan(kBytesBeforeDonors), std::span(saved_).subspan(kBytesBeforeDonors)))
    return;
  std::vector image(bytes.begin(), bytes.end());
  if (record_.boot.id != boot_.id || record_.edition != edition_) return revision_.reset();  // A backup.
  saved_ = std::move(image);
  record_.edition = ++edition_;
  std::ranges::copy(std::as_bytes(std::span(&edition_, 1)), &saved_[offsetof(HostRecord, edition)]);
  if (!SecondNames(state_dir_).is_ours()) return;
  const fs::path path = spare_of(state_dir_);
  const std::string draft = path.string() + ".new";
  const Fd file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  OwedRoom room;
  if (file && room.ask(file.get(), saved_.size() + kPageBytes) &&
      write(file.get(), saved_.data(), saved_.size()) == std::ssize(saved_) &&
      rename(draft.c_str(), path.c_str()) == 0)
    return;
  unlink(draft.c_str());
  unlink(path.c_str());
}

bool SpareRecord::has_saved_donors() const {
  const size_t count = (saved_.size() - kBytesBeforeDonors) / sizeof(DonorRecord);
  const auto facts = [](const DonorRecord& donor) {
    return std::tuple(donor.identity.load(), donor.address.load(), donor.gone.load(), donor.forged_in.load());
  };
  const Mapping image = Mapping::zeroed(sizeof(HostRecord));
  std::ranges::copy(saved_, image.bytes().begin());
  return record_.donor_count == count &&
         std::ranges::equal(std::span(record_.donors).first(count),
                            std::span(image.as<HostRecord>()->donors).first(count), {}, facts, facts);
}

bool SpareRecord::sees_a_backup() {
  if (record_.boot.id != boot_.id) return true;
  needs_ |= record_.needs;
  if (record_.edition == edition_) return false;
  if (!saved_.empty() && !has_saved_donors() && access(spare_of(state_dir_).c_str(), F_OK) == 0) return true;
  trust_no_witness(record_);
  record_.needs |= needs_;
  record_.kept_up = kept_up_;
  record_.release = release_;
  record_.socket = socket_;
  record_.boot = boot_;
  record_.custody = custody_;
  record_.edition = edition_;
  return false;
}

}  // namespace farfence::host
