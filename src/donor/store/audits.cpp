// Compares what a store holds with what a host wants of it.
#include "donor/store/store.h"

namespace farfence::donor {
namespace {

// Whether its first and last pages are. Then the labels are of this tenancy, and the body was not cut short.
bool ends_are_intact(Body& body) {
  const auto labelled = [&](uint32_t offset) { return body.labelled_version(offset) != 0; };
  uint32_t first = 0;
  uint32_t last = kExtentPages - 1;
  while (first < last && !labelled(first)) ++first;
  while (first < last && !labelled(last)) --last;
  return body.version(first) != 0 && body.version(last) != 0;
}

// A body's versions, found only as thoroughly as was asked for.
class Versions {
 public:
  Versions(Body* body, wire::Depth depth)
      : body_(body),
        believes_labels_(body != nullptr && depth == wire::Depth::labels && ends_are_intact(*body)) {
    // Every place is looked at, wanted or not. What a backup later puts in one would otherwise pass for its
    // own, and damage would set off every host's audits again when the scrub came by.
    if (body != nullptr && !believes_labels_) body->check_labels();
  }

  // A label is believed only within that range. A later version would excuse the page from every comparison,
  // so only its checksum can vouch for that.
  [[nodiscard]] wire::Version at(uint32_t offset, wire::Version least, wire::Version most) const {
    if (body_ == nullptr) return 0;
    const wire::Version labelled = body_->labelled_version(offset);
    if (wire::SealedPage page; labelled > most) return body_->read(offset, page);
    return believes_labels_ && least <= labelled ? labelled : body_->version(offset);
  }

 private:
  Body* body_;
  bool believes_labels_;
};

}  // namespace

wire::AuditResult Store::audit(const CallerId& owner, const wire::Audit& audit,
                               const wire::AuditItem& item) const {
  const CopyKey key{owner, item.copy};
  while (true) {
    const Binding binding = binding_of(key);
    if (!binding.exists) return {};
    const Versions versions(binding.body.get(), audit.depth);
    wire::AuditResult result{.copy = item.copy};
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      if (!wire::has_bit(item.wanted, offset)) continue;
      if (const wire::Version held = versions.at(offset, 1, audit.last_version); held > audit.last_version) {
        wire::set_bit(result.later, offset);
      } else {
        result.digest += wire::audit_term(offset, held);
      }
    }
    if (binding_of(key).body == binding.body) return result;
  }
}

std::optional<PageSet> Store::lacking(const CopyKey& key, std::span<const wire::Version, kExtentPages> wanted,
                                      wire::Depth depth) const {
  while (true) {
    const Binding binding = binding_of(key);
    if (!binding.exists) return std::nullopt;
    const Versions versions(binding.body.get(), depth);
    PageSet lacking;
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      if (const wire::Version version = wanted[offset]; version != 0)
        lacking[offset] = versions.at(offset, version, version) < version;
    }
    if (binding_of(key).body == binding.body) return lacking;
  }
}

bool Store::forget_foreign_pages(const CallerId& owner, const wire::Sync& sync) {
  const CopyKey key{owner, sync.copy};
  uint32_t offset = 0;
  do {
    const std::shared_lock lock(catalog_mutex_);
    const auto* copy = catalog_.find(key);
    if (copy == nullptr || copy->ticket != sync.ticket || !copy->body) return true;
    for (; offset < kExtentPages; ++offset) {
      const wire::Version held = copy->body->labelled_version(offset);
      if (!sync.is_foreign(offset, held)) continue;
      if (copy->body->copies != 1) break;  // It may be a clone's page.
      copy->body->forget(offset, held);
    }
    if (offset == kExtentPages) return true;
  } while (separate(key));
  return false;
}

}  // namespace farfence::donor
