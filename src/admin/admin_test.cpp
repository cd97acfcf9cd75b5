#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <fstream>

#include "admin/client.h"
#include "admin/operators.h"
#include "admin/server.h"
#include "crypto/key_agreement.h"
#include "net/address.h"

namespace farfence::admin {
namespace {

constexpr Key kKey{7};
constexpr Duration kEndless = 20s;

constexpr Key kOperator{0, 1};  // X25519 ignores the first three bits.

std::string line_of(const Key& key) { return public_key_text(public_key_of(key)); }

// One file serves every test.
std::filesystem::path operators_file(const std::string& text) {
  static const Fd kFile(memfd_create("operators", MFD_CLOEXEC));
  std::filesystem::path path = fmt::format("/proc/self/fd/{}", kFile.get());
  std::ofstream(path) << text;
  return path;
}

std::unique_ptr<Service> serve(Handler handler) {
  return Service::start({.cluster_keys = kKey, .address = {net::kLoopbackIp, 0}},
                        operators_file(line_of(kOperator)), std::move(handler))
      .value();
}

Client client(const Key& key = kKey, const Key& operator_key = kOperator) {
  return Client::create(key, net::kLoopbackIp, operator_key).value();
}

TEST(Admin, ASlowCommandRunsOnceAndItsLongReplyArrivesWhole) {
  std::string text;
  for (int i = 0; text.size() < 50 * kSliceBytes; ++i) text += std::to_string(i);
  std::atomic<int> runs = 0;
  const auto service = serve([&](const Json&) {
    ++runs;
    std::this_thread::sleep_for(100ms);
    return Json{{"text", text}};
  });
  EXPECT_EQ(client().ask(service->address(), {{"command", "long"}}, kEndless).value().at("text"), text);
  EXPECT_EQ(runs, 1);
}

TEST(Admin, ErrorsAndBadRequestsComeBackAsText) {
  const auto service =
      serve([](const Json& request) { return error(request.at("name").get<std::string>() + "\xff"); });
  const auto refusal = [&](const Json& request) {
    return client().ask(service->address(), request, kEndless).error();
  };
  EXPECT_EQ(refusal({{"command", "x"}, {"name", "a\xc3"}}), "a\ufffd\ufffd");
  EXPECT_TRUE(refusal({{"command", "x"}}).starts_with("bad request"));
  EXPECT_TRUE(refusal(Json::array()).starts_with("bad request"));
  EXPECT_EQ(refusal({{"command", std::string(kMaxRequestBytes, 'x')}}), "the request is too large");
}

TEST(Admin, RepliesFromManyNodesKeepTheirOrder) {
  std::vector<std::unique_ptr<Service>> services;
  std::vector<Address> nodes;
  for (int i = 0; i < 50; ++i) {
    services.push_back(serve([i](const Json&) { return Json{{"index", i}}; }));
    nodes.push_back(services.back()->address());
  }
  const auto replies = client().ask_all(nodes, {{"command", "index"}}, kEndless);
  for (int i = 0; i < 50; ++i) EXPECT_EQ(replies[i].value().at("index"), i);
}

TEST(Admin, AnotherClustersKeyRunsNothing) {
  std::atomic<int> runs = 0;
  const auto service = serve([&](const Json&) { return Json{{"runs", ++runs}}; });
  EXPECT_FALSE(client(Key{8}).ask(service->address(), {{"command", "x"}}, 200ms));
  EXPECT_EQ(runs, 0);
}

TEST(Admin, OnlyAnOperatorWhoIsListedJustThenChangesAnything) {
  constexpr Key kOther{0, 2};
  std::atomic<int> runs = 0;
  const auto service = serve([&](const Json&) { return Json{{"runs", ++runs}}; });
  const auto ask = [&](const Key& key, const char* command) {
    return client(kKey, key).ask(service->address(), {{"command", command}}, kEndless);
  };
  EXPECT_FALSE(ask(kOther, "drain"));
  EXPECT_FALSE(ask(kKey, "drain"));
  EXPECT_EQ(ask(kOther, "status").value().at("operators"), Json::array({line_of(kOperator)}));
  EXPECT_EQ(ask(kOperator, "drain").value().at("runs"), 2);
  EXPECT_EQ(ask(kOperator, "drain").value().at("runs"), 3);
  operators_file(line_of(kOther));
  EXPECT_FALSE(ask(kOperator, "drain"));
  operators_file(line_of(kOther) + "\nrubbish");
  EXPECT_FALSE(ask(kOther, "drain"));
  EXPECT_TRUE(ask(kOther, "status").value().contains("operators_error"));
  EXPECT_EQ(runs, 4);
}

TEST(Admin, WhereDonorsAreCheckedANodeIsBelievedOnlyAsTheHostWhoseKeyItHas) {
  const net::ClusterKeys keys;
  keys.replace({{kKey}, {{signer_of(Key{9})}}});
  const auto own = random_value<Key>();
  const auto start = [&](Address address, const Key& key) {
    const auto claim = [](const Json& request) { return request.at("claim"); };
    return Service::start({.cluster_keys = kKey, .address = address, .identity_key = key}, "", claim).value();
  };
  auto service = start({net::kLoopbackIp, 0}, own);
  const Address address = service->address();
  Client asker = Client::create(keys, net::kLoopbackIp).value();
  const auto believes = [&](const char* command, const char* role, const Key& key) {
    const Json claim{{"role", role}, {"identity", net::identity_of(public_key_of(key))}};
    return asker.ask(address, {{"command", command}, {"claim", claim}}, kEndless).has_value();
  };
  EXPECT_FALSE(believes("status", "donor", own));
  EXPECT_FALSE(believes("status", "host", kOperator));
  EXPECT_TRUE(believes("status", "host", own));
  EXPECT_TRUE(believes("at-risk", "host", own));
  service.reset();
  service = start(address, random_value<Key>());
  EXPECT_FALSE(believes("at-risk", "host", own));
}

TEST(Admin, AChangeIsMadeOnceAndNeverAfterALaterOne) {
  ChangeOrder order;
  const Instant now = Instant() + 1h;
  const auto stamped = [&](uint64_t id) {
    return Json{{"stamp", order.refuse(id, {{"stamp", 0}}, now).value_or(Json()).at("fresh_stamp")}};
  };
  const Json late = stamped(1);
  EXPECT_FALSE(order.refuse(3, stamped(2), now));
  EXPECT_TRUE(order.refuse(4, late, now));
  EXPECT_TRUE(order.refuse(6, stamped(5), now + 1min));

  for (uint64_t id = 100; id < 200; ++id) EXPECT_FALSE(order.refuse(id, stamped(0), now));
  EXPECT_TRUE(order.refuse(100, stamped(0), now).value_or(Json()).contains("error"));
}

TEST(Admin, OperatorsWhoOvertakeEachOtherAreAllObeyedOnce) {
  std::atomic<int> runs = 0;
  const auto service = serve([&](const Json& request) {
    EXPECT_NE(request.at("stamp"), 0);
    return Json{{"runs", ++runs}};
  });
  std::vector<std::jthread> operators(8);
  for (std::jthread& one : operators)
    one = std::jthread(
        [&] { EXPECT_TRUE(client().ask(service->address(), {{"command", "drain"}}, kEndless)); });
  operators.clear();
  EXPECT_EQ(runs, 8);
}

TEST(Admin, NoKindOfLineEndHidesAnOperator) {
  const std::set keys{line_of(kOperator), line_of(Key{0, 2})};
  for (const char* end : {"\n", "\r\n", "\r", "\xC2\x85", "\u2028"}) {
    const std::string text =
        fmt::format("# keys{0}{1} day{0}{2} night{0}", end, *keys.begin(), *keys.rbegin());
    EXPECT_EQ(read_operators(operators_file(text)).value(), keys);
  }
}

TEST(Admin, AnOperatorsFileReadsAsPeopleSaveIt) {
  const std::string line = line_of(kOperator);
  for (const std::string& text :
       {line, "\xEF\xBB\xBF" + line + "\r\n", "# keys\n\n  " + line + "\tnight shift\n"})
    EXPECT_EQ(read_operators(operators_file(text)).value(), std::set{line});
  EXPECT_TRUE(read_operators("/nonexistent").value().empty());
  EXPECT_FALSE(read_operators("/"));
  const std::string private_key(64, 'a');
  const std::string cause = read_operators(operators_file("\n" + private_key)).error();
  EXPECT_NE(cause.find(":2: expected a public key"), std::string::npos);
  EXPECT_EQ(cause.find(private_key), std::string::npos);
}

}  // namespace
}  // namespace farfence::admin
