#include "crypto/donor_key.h"

#include <fmt/format.h>

namespace farfence {
namespace {

constexpr std::string_view kOfDonorsKey = "farfence donor's key";
constexpr std::string_view kOfHandshakeKey = "farfence handshake key";

}  // namespace

bool Credential::is_for(const Key& handshake_key) const {
  return is_signed(certificate.admitter, kOfDonorsKey, certificate.donor, certificate.signature) &&
         is_signed(certificate.donor, kOfHandshakeKey, handshake_key, signature);
}

DonorKey DonorKey::make(const Key& admission_key) {
  const auto secret = random_value<Key>();
  const Key donor = signer_of(secret);
  return {secret, {signer_of(admission_key), donor, sign(admission_key, kOfDonorsKey, donor)}};
}

Credential DonorKey::credential_for(const Key& handshake_key) const {
  return {certificate, sign(secret, kOfHandshakeKey, handshake_key)};
}

Result<> Trust::check(const Certificate& certificate) const {
  if (takes_any_donor()) return {};
  if (!admitters.contains(certificate.admitter))
    return fail("its admission key, {}, is not trusted", fingerprint_of(certificate.admitter));
  if (const std::string name = fingerprint_of(certificate.donor); revoked.contains(name))
    return fail("{} is revoked", name);
  return {};
}

bool Trust::admits(const Key& handshake_key, const Credential& credential) const {
  return takes_any_donor() || (check(credential.certificate) && credential.is_for(handshake_key));
}

std::set<std::string> Trust::admitters_names() const {
  std::set<std::string> names;
  for (const Key& admitter : admitters) names.insert(fingerprint_of(admitter));
  return names;
}

std::string Trust::summary() const {
  if (takes_any_donor()) return {};
  const std::string text = fmt::format(", trusting {}", fmt::join(admitters_names(), " and "));
  return revoked.empty() ? text : fmt::format("{} but not {}", text, fmt::join(revoked, " or "));
}

}  // namespace farfence
