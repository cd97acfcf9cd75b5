#include "crypto/key_agreement.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <vector>

namespace farfence {
namespace {

using OpenSslKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using SigningContext = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

OpenSslKey load(decltype(&EVP_PKEY_new_raw_private_key) make, int type, const Key& key) {
  OpenSslKey loaded(make(type, nullptr, key.data(), key.size()), EVP_PKEY_free);
  FARFENCE_CHECK(loaded != nullptr);
  return loaded;
}

Key public_half_of(int type, const Key& private_key) {
  Key key{};
  size_t size = key.size();
  const OpenSslKey pair = load(EVP_PKEY_new_raw_private_key, type, private_key);
  FARFENCE_CHECK(EVP_PKEY_get_raw_public_key(pair.get(), key.data(), &size) == 1);
  return key;
}

SigningContext context_of(decltype(&EVP_DigestSignInit) begin, const OpenSslKey& key) {
  SigningContext context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  FARFENCE_CHECK(context != nullptr && begin(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
  return context;
}

std::vector<uint8_t> input_for(std::string_view purpose, std::initializer_list<Bytes> parts) {
  std::vector<uint8_t> input(purpose.begin(), purpose.end());
  input.push_back(0);
  for (const Bytes part : parts) {
    const auto* bytes = reinterpret_cast<const uint8_t*>(part.data());
    input.insert(input.end(), bytes, bytes + part.size());
  }
  return input;
}

}  // namespace

Result<> check_openssl() {
  const std::unique_ptr<EVP_KEYEXCH, decltype(&EVP_KEYEXCH_free)> exchange(
      EVP_KEYEXCH_fetch(nullptr, "X25519", nullptr), EVP_KEYEXCH_free);
  if (exchange != nullptr) return {};
  ERR_clear_error();
  return fail(
      "OpenSSL offers no X25519 here; activate its default provider in openssl.cnf, or name another such "
      "file in $OPENSSL_CONF");
}

Key public_key_of(const Key& private_key) { return public_half_of(EVP_PKEY_X25519, private_key); }

std::optional<Key> shared_secret(const Key& private_key, const Key& peers_public_key) {
  const OpenSslKey own = load(EVP_PKEY_new_raw_private_key, EVP_PKEY_X25519, private_key);
  const OpenSslKey peer = load(EVP_PKEY_new_raw_public_key, EVP_PKEY_X25519, peers_public_key);
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(
      EVP_PKEY_CTX_new(own.get(), nullptr), EVP_PKEY_CTX_free);
  FARFENCE_CHECK(context != nullptr && EVP_PKEY_derive_init(context.get()) == 1);
  Key secret{};
  size_t size = secret.size();
  if (EVP_PKEY_derive_set_peer(context.get(), peer.get()) != 1 ||
      EVP_PKEY_derive(context.get(), secret.data(), &size) != 1) {
    ERR_clear_error();
    return std::nullopt;
  }
  return secret;
}

Key derive_key(const Key& key, std::string_view purpose, std::initializer_list<Bytes> parts) {
  const std::vector<uint8_t> input = input_for(purpose, parts);
  Key derived{};
  FARFENCE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), input.data(), input.size(),
                      derived.data(), nullptr) != nullptr);
  return derived;
}

std::string fingerprint_of(const Key& key) {
  const Key digest = derive_key(key, "fingerprint", {});
  return fmt::format("{:02x}", fmt::join(std::span(digest).first(4), ""));
}

Key signer_of(const Key& private_key) { return public_half_of(EVP_PKEY_ED25519, private_key); }

Signature sign(const Key& private_key, std::string_view purpose, const Key& subject) {
  const std::vector<uint8_t> input = input_for(purpose, {std::as_bytes(std::span(subject))});
  const SigningContext context =
      context_of(EVP_DigestSignInit, load(EVP_PKEY_new_raw_private_key, EVP_PKEY_ED25519, private_key));
  Signature signature{};
  size_t size = signature.size();
  FARFENCE_CHECK(EVP_DigestSign(context.get(), signature.data(), &size, input.data(), input.size()) == 1);
  return signature;
}

bool is_signed(const Key& signer, std::string_view purpose, const Key& subject, const Signature& signature) {
  const std::vector<uint8_t> input = input_for(purpose, {std::as_bytes(std::span(subject))});
  const SigningContext context =
      context_of(EVP_DigestVerifyInit, load(EVP_PKEY_new_raw_public_key, EVP_PKEY_ED25519, signer));
  if (EVP_DigestVerify(context.get(), signature.data(), signature.size(), input.data(), input.size()) == 1)
    return true;
  ERR_clear_error();
  return false;
}

}  // namespace farfence
