#include <gtest/gtest.h>

#include <atomic>

#include "admin/client.h"
#include "admin/server.h"
#include "net/address.h"

namespace farfence::admin {
namespace {

constexpr Key kKey{7};
constexpr Duration kEndless = 20s;

std::unique_ptr<Service> serve(Handler handler) {
  return Service::start({.cluster_key = kKey, .address = {net::kLoopbackIp, 0}}, std::move(handler)).value();
}

Client client(const Key& key = kKey) { return Client::create(key, net::kLoopbackIp).value(); }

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

}  // namespace
}  // namespace farfence::admin
