#include "crypto/key_agreement.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <string>

namespace farfence {
namespace {

using OpenSslKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

OpenSslKey load(decltype(&EVP_PKEY_new_raw_private_key) make, const Key& key) {
  OpenSslKey loaded(make(EVP_PKEY_X25519, nullptr, key.data(), key.size()), EVP_PKEY_free);
  FARFENCE_CHECK(loaded != nullptr);
  return loaded;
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

Key public_key_of(const Key& private_key) {
  Key key{};
  size_t size = key.size();
  const OpenSslKey pair = load(EVP_PKEY_new_raw_private_key, private_key);
  FARFENCE_CHECK(EVP_PKEY_get_raw_public_key(pair.get(), key.data(), &size) == 1);
  return key;
}

std::optional<Key> shared_secret(const Key& private_key, const Key& peers_public_key) {
  const OpenSslKey own = load(EVP_PKEY_new_raw_private_key, private_key);
  const OpenSslKey peer = load(EVP_PKEY_new_raw_public_key, peers_public_key);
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
  std::string input(purpose);
  input.push_back('\0');
  for (const Bytes part : parts) input.append(reinterpret_cast<const char*>(part.data()), part.size());
  Key derived{};
  FARFENCE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                      reinterpret_cast<const uint8_t*>(input.data()), input.size(), derived.data(),
                      nullptr) != nullptr);
  return derived;
}

}  // namespace farfence
