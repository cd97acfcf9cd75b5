// How a donor shows that an operator has admitted it. The admission key signs the donor's key once, and that
// signs the key with which the donor shakes hands, at each start. All signatures are Ed25519.
#pragma once

#include <set>
#include <string>

#include "crypto/key_agreement.h"

namespace farfence {

struct Certificate {
  Key admitter{};  // The public half of the admission key,
  Key donor{};     // and of the donor's.
  Signature signature{};

  bool operator==(const Certificate&) const = default;
};

// It is no secret, and of no use without the private half of the key that it is for. All zeros from a node
// that has no donor's key.
struct Credential {
  Certificate certificate;
  Signature signature{};  // The donor's.

  [[nodiscard]] bool is_for(const Key& handshake_key) const;
  bool operator==(const Credential&) const = default;
};

struct DonorKey {
  Key secret{};
  Certificate certificate;

  static DonorKey make(const Key& admission_key);

  [[nodiscard]] Credential credential_for(const Key& handshake_key) const;
};

// Which donors a fleet takes. People know each public key by its fingerprint.
struct Trust {
  std::set<Key> admitters;
  std::set<std::string> revoked;  // Donors' keys.

  // As a fleet does that began before there were donors' keys.
  [[nodiscard]] bool takes_any_donor() const { return admitters.empty(); }
  // Believes the certificate.
  [[nodiscard]] Result<> check(const Certificate& certificate) const;
  // Whether the holder of that key may act as a donor.
  [[nodiscard]] bool admits(const Key& handshake_key, const Credential& credential) const;

  [[nodiscard]] std::set<std::string> admitters_names() const;
  // To follow the cluster keys' names. Empty if it takes any donor.
  [[nodiscard]] std::string summary() const;
  bool operator==(const Trust&) const = default;
};

}  // namespace farfence
