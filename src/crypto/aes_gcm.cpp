#include "crypto/aes_gcm.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/result.h"

namespace farfence {
namespace {

// Only its table of functions for this processor is used, so threads can share it.
IMB_MGR* functions() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* made = alloc_mb_mgr(0);
    FARFENCE_CHECK(made != nullptr);
    init_mb_mgr_auto(made, nullptr);
    FARFENCE_CHECK(imb_get_errno(made) == 0 && "a processor with AES-NI");
    return made;
  }();
  return manager;
}

const uint8_t* in(const void* bytes) { return static_cast<const uint8_t*>(bytes); }
uint8_t* out(void* bytes) { return static_cast<uint8_t*>(bytes); }

}  // namespace

bool same_tag(const Tag& a, const Tag& b) { return CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0; }

struct alignas(64) AesGcm::Schedule : gcm_key_data {};

AesGcm::AesGcm(const Key& key) : schedule_(std::make_unique<Schedule>()) {
  IMB_AES256_GCM_PRE(functions(), key.data(), schedule_.get());
}

AesGcm::~AesGcm() { OPENSSL_cleanse(schedule_.get(), sizeof(Schedule)); }

Tag AesGcm::encrypt(Nonce nonce, Bytes associated, Bytes plain, std::byte* cipher) const {
  gcm_context_data context;
  Tag tag;
  IMB_AES256_GCM_ENC(functions(), schedule_.get(), &context, out(cipher), in(plain.data()), plain.size(),
                     in(&nonce), in(associated.data()), associated.size(), out(tag.data()), tag.size());
  return tag;
}

Tag AesGcm::decrypt(Nonce nonce, Bytes associated, Bytes cipher, std::byte* plain) const {
  gcm_context_data context;
  Tag tag;
  IMB_AES256_GCM_DEC(functions(), schedule_.get(), &context, out(plain), in(cipher.data()), cipher.size(),
                     in(&nonce), in(associated.data()), associated.size(), out(tag.data()), tag.size());
  return tag;
}

Tag AesGcm::authenticate(Nonce nonce, std::initializer_list<Bytes> parts) const {
  IMB_MGR* const manager = functions();
  gcm_context_data context;
  IMB_AES256_GMAC_INIT(manager, schedule_.get(), &context, in(&nonce), sizeof nonce);
  for (const Bytes part : parts) {
    if (!part.empty())
      IMB_AES256_GMAC_UPDATE(manager, schedule_.get(), &context, in(part.data()), part.size());
  }
  Tag tag;
  IMB_AES256_GMAC_FINALIZE(manager, schedule_.get(), &context, out(tag.data()), tag.size());
  return tag;
}

}  // namespace farfence
