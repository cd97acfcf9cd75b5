#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <fstream>
#include <random>

#include "base/dice.h"
#include "crypto/aes_gcm.h"
#include "crypto/key_agreement.h"
#include "crypto/key_file.h"
#include "crypto/tag_veil.h"
#include "wire/short_pages.h"

namespace farfence {
namespace {

namespace fs = std::filesystem;
using PageBytes = std::array<std::byte, kPageBytes>;

const uint8_t* raw(const void* bytes) { return static_cast<const uint8_t*>(bytes); }

// An independent implementation. The tag covers the ciphertext, so equal tags mean equal ciphertexts.
Tag openssl_tag(const Key& key, AesGcm::Nonce nonce, Bytes associated, Bytes plain) {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  std::vector<uint8_t> cipher(plain.size() + 1);
  int size = 0;
  Tag tag{};
  EVP_EncryptInit(context, EVP_aes_256_gcm(), key.data(), raw(&nonce));
  EVP_EncryptUpdate(context, nullptr, &size, raw(associated.data()), static_cast<int>(associated.size()));
  EVP_EncryptUpdate(context, cipher.data(), &size, raw(plain.data()), static_cast<int>(plain.size()));
  EVP_EncryptFinal(context, cipher.data(), &size);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data());
  EVP_CIPHER_CTX_free(context);
  return tag;
}

TEST(AesGcm, GmacAgreesWithOpenSslHoweverTheInputIsSplit) {
  const auto key = random_value<Key>();
  const auto bytes = random_value<PageBytes>();
  const AesGcm cipher(key);
  std::mt19937 random(1);
  for (uint32_t i = 0; i < 5000; ++i) {
    const Bytes all = Bytes(bytes).first(1 + random() % (i % 2 == 0 ? 64 : kPageBytes));
    const size_t second = random() % all.size();
    const size_t first = random() % (second + 1);
    const AesGcm::Nonce nonce{random(), i};
    ASSERT_EQ(
        cipher.authenticate(nonce, {all.first(first), all.first(second).subspan(first), all.subspan(second)}),
        openssl_tag(key, nonce, all, {}));
  }
}

TEST(PageSealer, APageOpensOnlyAsItselfAtItsVersion) {
  const auto key = random_value<Key>();
  const auto plain = random_value<PageBytes>();
  const PageSealer sealer(key);
  const Page page = 7;
  wire::SealedPage sealed{};
  sealer.seal(page, 42, plain.data(), sealed);
  const Bytes number = std::as_bytes(std::span(&page, 1));
  std::vector<std::byte> hashed(plain.size() + number.size());
  std::ranges::copy(number, std::ranges::copy(plain, hashed.begin()).out);
  const Tag hash = openssl_tag(derive_key(key, "page hash", {}), {42}, hashed, {});
  EXPECT_EQ(sealed.seal, openssl_tag(derive_key(key, "tag veil", {}), nonce_from(hash), {}, {}));
  EXPECT_EQ(sealed.checksum, page_checksum(sealed, 42));
  EXPECT_NE(sealed.checksum, page_checksum(sealed, 41));

  PageBytes opened{};
  ASSERT_TRUE(sealer.open(page, 42, sealed, opened.data()));
  EXPECT_EQ(opened, plain);
  EXPECT_FALSE(sealer.open(page, 41, sealed, opened.data()));
  EXPECT_FALSE(sealer.open(page + 1, 42, sealed, opened.data()));
  EXPECT_FALSE(PageSealer(Key{}).open(page, 42, sealed, opened.data()));

  for (std::byte& byte :
       std::as_writable_bytes(std::span(&sealed, 1)).first(offsetof(wire::SealedPage, checksum))) {
    byte ^= std::byte{1};
    ASSERT_FALSE(sealer.open(page, 42, sealed, opened.data()));
    ASSERT_NE(sealed.checksum, page_checksum(sealed, 42));
    byte ^= std::byte{1};
  }
}

TEST(PageSealer, AVersionThatACloneRepeatsShowsNothingOfThePages) {
  const PageSealer sealer(Key{1});
  wire::SealedPage first{};
  wire::SealedPage second{};
  sealer.seal(7, 42, PageBytes{std::byte{1}}.data(), first);
  sealer.seal(7, 42, PageBytes{std::byte{2}}.data(), second);
  size_t in_common = 0;
  for (size_t at = 0; at < kPageBytes; ++at)
    in_common += first.ciphertext[at] == second.ciphertext[at] ? 1 : 0;
  EXPECT_LT(in_common, kPageBytes / 100);
}

PageBytes page_with_noise(size_t bytes) {
  PageBytes plain{};
  Dice dice(bytes, 0);
  for (std::byte& byte : std::span(plain).last(bytes)) byte = static_cast<std::byte>(dice.next());
  return plain;
}

TEST(PageSealer, ACompressedPageOpensWholeAtEveryLength) {
  const PageSealer sealer(Key{1});
  for (size_t noise = 0; noise <= kPageBytes; ++noise) {
    const PageBytes plain = page_with_noise(noise);
    wire::SealedPage sealed{};
    sealer.seal_compressed(7, 42 + noise, plain.data(), sealed);
    wire::PageItem item;
    Bytes sent = wire::shorten(sealed, item);
    ASSERT_LT(sent.size(), noise + (noise < 3700 ? 100 : 400));

    auto room = random_value<wire::SealedPage>();
    const wire::SealedPage* received = wire::take_page(sent, item, room);
    ASSERT_TRUE(received != nullptr && sent.empty());
    ASSERT_EQ(received->checksum, page_checksum(*received, 42 + noise));
    PageBytes opened{};
    ASSERT_TRUE(sealer.open(7, 42 + noise, *received, opened.data()));
    ASSERT_EQ(opened, plain);
  }
}

TEST(PageSealer, ASealCanBeWorkedOutAgainAndShowsAnyChange) {
  const PageSealer sealer(Key{1});
  for (const bool compressed : {false, true}) {
    for (const size_t noise : {size_t{2000}, kPageBytes}) {
      PageBytes plain = page_with_noise(noise);
      wire::SealedPage sealed{};
      std::invoke(compressed ? &PageSealer::seal_compressed : &PageSealer::seal, sealer, 7, 42, plain.data(),
                  sealed);
      EXPECT_EQ(sealer.seal_of(7, 42, plain.data(), compressed), sealed.seal);
      EXPECT_NE(sealer.seal_of(7, 43, plain.data(), compressed), sealed.seal);
      EXPECT_NE(sealer.seal_of(8, 42, plain.data(), compressed), sealed.seal);
      for (std::byte& byte : plain) {
        byte ^= std::byte{1};
        ASSERT_NE(sealer.seal_of(7, 42, plain.data(), compressed), sealed.seal);
        byte ^= std::byte{1};
      }
    }
  }
}

TEST(PageSealer, ACompressedPageOpensOnlyUnchanged) {
  const PageSealer sealer(Key{1});
  wire::SealedPage sealed{};
  sealer.seal_compressed(7, 42, page_with_noise(2000).data(), sealed);
  PageBytes opened{};
  EXPECT_FALSE(sealer.open(7, 41, sealed, opened.data()));
  EXPECT_FALSE(sealer.open(8, 42, sealed, opened.data()));
  for (std::byte& byte : sealed.ciphertext) {
    byte ^= std::byte{1};
    ASSERT_FALSE(sealer.open(7, 42, sealed, opened.data()));
    byte ^= std::byte{1};
  }
}

// The whole page's ciphertext begins with its bare key stream.
TEST(PageSealer, TheTwoFormsOfOneVersionShareNoKeyStream) {
  const PageSealer sealer(Key{1});
  const PageBytes plain = page_with_noise(100);
  wire::SealedPage whole{};
  wire::SealedPage compressed{};
  sealer.seal(7, 42, plain.data(), whole);
  sealer.seal_compressed(7, 42, plain.data(), compressed);
  wire::PageItem item;
  std::vector<std::byte> uncovered;
  std::ranges::transform(wire::shorten(compressed.ciphertext, item), whole.ciphertext,
                         std::back_inserter(uncovered), std::bit_xor());
  EXPECT_TRUE(std::ranges::search(uncovered, std::span(plain).last(50)).empty());
}

TEST(KeyAgreement, BothSidesAgreeAndPurposesDiffer) {
  const auto a = random_value<Key>();
  const auto b = random_value<Key>();
  EXPECT_EQ(shared_secret(a, public_key_of(b)).value(), shared_secret(b, public_key_of(a)).value());
  EXPECT_FALSE(shared_secret(a, Key{}));
  EXPECT_NE(derive_key(a, "one", {}), derive_key(a, "two", {}));
}

class KeyFile : public testing::Test {
 protected:
  KeyFile() { fs::create_directory(folder_); }
  ~KeyFile() override { fs::remove_all(folder_); }

  Result<Key> read_text(const std::string& text) {
    std::ofstream(path_) << text;
    return read_key_file(path_);
  }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("farfence-{:x}", random_value<uint64_t>());
  const fs::path path_ = folder_ / "key";
};

TEST_F(KeyFile, IsPrivateAndNeverReplaced) {
  const Key key = create_key_file(path_).value();
  EXPECT_EQ(fs::status(path_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_FALSE(create_key_file(path_));
  EXPECT_EQ(read_key_file(path_), key);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder_), {}), 1);
}

TEST_F(KeyFile, MayComeFromWindows) {
  EXPECT_EQ(read_text("\xEF\xBB\xBF  aB" + std::string(62, '0') + "\r\n\r\n"), Key{0xab});
}

TEST_F(KeyFile, ErrorsNameTheFileAndShowNothingOfIt) {
  EXPECT_FALSE(read_key_file(path_));
  EXPECT_FALSE(read_key_file("/dev/zero"));
  const std::string digits(62, 'a');
  for (const std::string& text :
       {std::string(), digits, digits + "xx", digits + "aaaa", digits + '\0' + 'a'}) {
    const auto key = read_text(text);
    ASSERT_FALSE(key);
    EXPECT_NE(key.error().find(path_.string()), std::string::npos);
    EXPECT_EQ(key.error().find("aaaaaaaaaa"), std::string::npos);
  }
}

}  // namespace
}  // namespace farfence
