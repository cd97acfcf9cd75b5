// Who counts as a donor, and how a node follows its files.
#include <fstream>

#include "net/peer.h"
#include "net/session_table.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

namespace fs = std::filesystem;

constexpr Key kAdmissionKey{4};
constexpr Key kOtherAdmissionKey{5};

struct End {
  End(const Trust& trust, const std::optional<DonorKey>& donor_key) {
    keys.replace({{kTestClusterKey}, trust}, donor_key ? donor_key->credential_for(id) : Credential());
  }

  Key identity = random_value<Key>();
  Key id = public_key_of(identity);
  ClusterKeys keys;
};

// Another holder of the cluster key may `change` each hello on its way.
struct Meeting {
  Meeting(
      const End& caller, const End& listener, const std::function<void(Handshake&)>& change = [](auto&) {})
      : peer({caller.keys, caller.identity, caller.id}, std::make_unique<OwnHistory>(1)),
        table(listener.keys, {}, nullptr, listener.identity) {
    for (int steps = 0; steps < 2; ++steps) {
      HandshakeDatagram step = peer.next_step();
      if (step.envelope.purpose == Purpose::hello) change(step.body);
      step = sign_handshake(kTestClusterKey, step.envelope.purpose, step.envelope.token, step.body);
      answer = table.answer({step.envelope, known_part_of(step.body)}, kLoopbackIp, {});
      peer.advance({answer.envelope, bytes_of(answer.body).first(answer.envelope.piece_bytes)});
    }
  }

  [[nodiscard]] bool caller_is_admitted() const { return table.find(peer.session()->id())->admitted; }

  Peer peer;
  SessionTable table;
  HandshakeDatagram answer;
};

class DonorsKeys : public testing::Test {
 protected:
  // Each has the cluster key, and something in place of an admitted key.
  [[nodiscard]] std::vector<End> strangers() const {
    DonorKey claims_admitter = DonorKey::make(kOtherAdmissionKey);
    claims_admitter.certificate.admitter = key_.certificate.admitter;
    const DonorKey claims_certificate{random_value<Key>(), key_.certificate};
    std::vector<End> ends{{{}, std::nullopt},    {{}, DonorKey::make(kOtherAdmissionKey)},
                          {{}, claims_admitter}, {{}, claims_certificate},
                          {{}, revoked_},        {{}, std::nullopt}};
    ends.back().keys.replace({{kTestClusterKey}}, donor_.keys.held().front()->credential);  // Overheard.
    return ends;
  }

  const DonorKey key_ = DonorKey::make(kAdmissionKey);
  const DonorKey revoked_ = DonorKey::make(kAdmissionKey);
  const Trust trust_{{signer_of(kAdmissionKey)}, {fingerprint_of(revoked_.certificate.donor)}};
  const End donor_{trust_, key_};
  const End host_{trust_, std::nullopt};
};

TEST_F(DonorsKeys, OnlyAnAdmittedListenerGetsASession) {
  EXPECT_TRUE(Meeting(host_, donor_).peer.session());
  for (const End& stranger : strangers()) {
    const Meeting meeting(host_, stranger);
    EXPECT_FALSE(meeting.peer.session());
    EXPECT_EQ(meeting.peer.problem(), kNotAdmitted);
  }
}

TEST_F(DonorsKeys, OnlyAnAdmittedCallerCountsAsADonor) {
  EXPECT_TRUE(Meeting(End(trust_, DonorKey::make(kAdmissionKey)), donor_).caller_is_admitted());
  for (const End& stranger : strangers()) EXPECT_FALSE(Meeting(stranger, donor_).caller_is_admitted());
}

TEST_F(DonorsKeys, ADonorsWholeChallengeIsOfNoUseWithoutItsPrivateKey) {
  Peer peer({host_.keys, host_.identity, host_.id});
  const HandshakeDatagram hello = peer.next_step();
  const uint64_t token = hello.envelope.token;
  HandshakeDatagram answer = SessionTable(donor_.keys, {}, nullptr, donor_.identity)
                                 .answer({hello.envelope, known_part_of(hello.body)}, kLoopbackIp, {});
  ASSERT_TRUE(peer.advance({answer.envelope, known_part_of(answer.body)}));
  answer.body.confirmation =
      agree_on_secrets(kTestClusterKey, random_value<Key>(), host_.id, token, answer.body).value().welcome;
  answer = sign_handshake(kTestClusterKey, Purpose::welcome, token, answer.body);
  peer.advance({answer.envelope, known_part_of(answer.body)});
  EXPECT_FALSE(peer.session());
}

TEST_F(DonorsKeys, NothingCanBeTakenOutOfAHello) {
  const std::vector<std::function<void(Handshake&)>> changes{
      [](Handshake& hello) { hello.callers_announcement.features &= ~wire::kEncryption; },
      [](Handshake& hello) { hello.history = 0; },
      [](Handshake& hello) { hello.known_bytes = offsetof(Handshake, callers_credential); }};
  const End not_yet_checking({}, key_);
  for (const auto& change : changes) {
    EXPECT_FALSE(Meeting(host_, donor_, change).peer.session());
    EXPECT_FALSE(Meeting(host_, not_yet_checking, change).peer.session());
  }
}

TEST_F(DonorsKeys, ACallerThatCannotEncryptIsServedOnlyWhileAnyDonorIsTaken) {
  const End open({}, std::nullopt);
  const auto answer_to = [&](wire::Features features, const End& listener) {
    const auto as_earlier = [&](Handshake& hello) { hello.callers_announcement.features = features; };
    return Meeting(open, listener, as_earlier).answer.envelope.purpose;
  };
  EXPECT_EQ(answer_to(wire::kVeiledTags, open), Purpose::challenge);
  EXPECT_EQ(answer_to(wire::kVeiledTags, donor_), Purpose::too_old);
  EXPECT_EQ(answer_to(0, open), Purpose::too_old);
}

TEST_F(DonorsKeys, SessionsEndWhenTheTrustChanges) {
  const End open({}, std::nullopt);
  const End stranger({}, std::nullopt);
  const Meeting calling(open, stranger);
  const Meeting called(stranger, open);
  ASSERT_TRUE(calling.peer.session() && called.caller_is_admitted());
  open.keys.replace({{kTestClusterKey}, trust_});
  EXPECT_FALSE(calling.peer.session());
  EXPECT_FALSE(called.table.find(called.peer.session()->id()));
}

class DonorsFiles : public testing::Test {
 protected:
  DonorsFiles() {
    fs::create_directory(folder_);
    EXPECT_TRUE(ClusterKeyFile::create(cluster_file_));
    admission_key_ = read_key_file(admission_key_beside(cluster_file_)).value();
    keys_ = ClusterKeys::read(cluster_file_).value();
  }
  ~DonorsFiles() override { fs::remove_all(folder_); }

  Certificate write_donor_key(const Key& admission_key) {
    const DonorKey key = DonorKey::make(admission_key);
    std::ofstream(donor_file_) << "\xEF\xBB\xBF" << text_of(key) << "\r\n";
    return key.certificate;
  }
  [[nodiscard]] Certificate shown() const { return keys_.held().front()->credential.certificate; }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("farfence-{:x}", random_value<uint64_t>());
  const fs::path cluster_file_ = folder_ / "cluster.key";
  const fs::path donor_file_ = folder_ / "donor.key";
  Key admission_key_{};
  ClusterKeys keys_;
};

TEST_F(DonorsFiles, ADonorTakesANewKeyOnlyIfThatIsAdmitted) {
  EXPECT_FALSE(keys_.add_donor_key(donor_file_, {1}));
  const Certificate first = write_donor_key(admission_key_);
  ASSERT_TRUE(keys_.add_donor_key(donor_file_, {1}));
  const HeldKey held = keys_.held().front();
  write_donor_key(kOtherAdmissionKey);
  EXPECT_FALSE(keys_.reread());
  std::ofstream(donor_file_) << text_of(DonorKey{random_value<Key>(), first});
  EXPECT_NE(keys_.reread().error().find("damaged"), std::string::npos);
  EXPECT_FALSE(held->removed);

  const Certificate second = write_donor_key(admission_key_);
  EXPECT_TRUE(keys_.reread());
  EXPECT_EQ(shown(), second);
}

TEST_F(DonorsFiles, NoPartOfAKeyFileTrustsMoreThanTheWhole) {
  ClusterKeyFile file = ClusterKeyFile::read(cluster_file_).value();
  file.trust.revoked = {"0123abcd"};
  ASSERT_TRUE(file.rewrite(cluster_file_));
  for (size_t size = fs::file_size(cluster_file_); size != 0; --size) {
    fs::resize_file(cluster_file_, size);
    EXPECT_EQ(ClusterKeyFile::read(cluster_file_).value_or(file).trust, file.trust) << size;
  }
}

TEST_F(DonorsFiles, ARunningNodeNeverStopsCheckingDonors) {
  const Trust trust = keys_.trust();
  ASSERT_TRUE(ClusterKeyFile{{keys_.held().front()->key}}.rewrite(cluster_file_));
  EXPECT_FALSE(keys_.reread());
  EXPECT_EQ(keys_.trust(), trust);
}

}  // namespace
}  // namespace farfence::net
