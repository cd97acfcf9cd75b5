#include "container/edits.h"

#include <gtest/gtest.h>

#include "client/preload/environment.h"

namespace farfence::container {
namespace {

const Machine kMachine{"/usr", "/run/farfence/host.sock", "/lib/libZydis.so.4.0"};

Json config_with(const Json& annotations, const Json& arguments = {"/bin/graph", "--fast"}) {
  Json config = R"({"process": {"env": ["PATH=/bin"]}, "mounts": [{"destination": "/dev"}],
                    "linux": {"seccomp": {"syscalls": [{"names": ["read"], "action": "SCMP_ACT_ALLOW"}]}}})"_json;
  config["annotations"] = annotations;
  config["process"]["args"] = arguments;
  return config;
}

Json paged(Json config) {
  EXPECT_TRUE(add_paging(config, "0123456789abcdef", kMachine));
  return config;
}

client::Invitation invitation_of(const Json& config) {
  return client::decode_invitation(run_of(config).value_or("")).value_or(client::Invitation());
}

std::string refusal_of(const Json& annotations) {
  Json config = config_with(annotations);
  EXPECT_TRUE(is_to_be_paged(config));
  const Result<> added = add_paging(config, "id", kMachine);
  return added ? "" : added.error();
}

TEST(Annotations, AreReadAsTheFlagsOfRunAre) {
  const client::Invitation invitation = invitation_of(paged(
      config_with({{"farfence/reserve", "4Gi"}, {"farfence/compress", "true"}, {"farfence/copies", "3"}})));
  const channel::RunSpec& spec = invitation.hello.spec;
  EXPECT_EQ(std::tuple(spec.name.view(), spec.reserve_bytes, spec.compress, spec.copies, spec.attaches_late),
            std::tuple("graph", uint64_t{4} << 30, 1, 3, 1));
  EXPECT_STREQ(invitation.socket.sun_path, "/dev/farfence/run/host.sock");
  EXPECT_EQ(refusal_of({{"farfence/limit", "64"}}), "farfence/limit: '64' has no unit; write 64M or 64G");
}

TEST(Annotations, GiveOnlyLooksWhatTheyNeed) {
  const Json given = config_with({{"farfence/look-ahead", "true"}});
  Json looking = paged(given);
  for (const char* needed : {"/dev/farfence/lib/look-ahead/libZydis.so.4.0",
                             "/usr/lib/look-ahead/libfarfence-preload.so", "move_pages"}) {
    EXPECT_NE(looking.dump().find(needed), std::string::npos) << needed;
    EXPECT_EQ(paged(config_with({{"farfence/limit", "8M"}})).dump().find(needed), std::string::npos)
        << needed;
  }
  remove_paging(looking);
  EXPECT_EQ(looking, given);
}

TEST(Annotations, CannotChooseWhatIsMounted) {
  for (const std::string key : {"farfence/socket", "farfence/dir", "farfence/host", "farfence/"})
    EXPECT_TRUE(refusal_of({{key, "1"}}).starts_with("there is no annotation " + key + ";"));
}

TEST(Annotations, OfAPodPageItsChosenContainers) {
  const auto is_paged = [](const char* type, const char* name, const char* chosen) {
    return is_to_be_paged(config_with({{"io.kubernetes.cri.container-type", type},
                                       {"io.kubernetes.cri.container-name", name},
                                       {"farfence/containers", chosen}}));
  };
  EXPECT_TRUE(is_paged("container", "graph", "scan, graph"));
  EXPECT_FALSE(is_paged("container", "proxy", "scan, graph"));
  EXPECT_FALSE(is_paged("sandbox", "", "graph"));
  EXPECT_FALSE(is_to_be_paged(config_with({{"farfence.example/name", "graph"}})));
  EXPECT_FALSE(is_to_be_paged(config_with(nullptr)));
}

TEST(Edits, PassOverAnInit) {
  const Json config = paged(config_with({{"farfence/heap", "far"}},
                                        {"/sbin/docker-init", "--", "/tini", "-g", "--", "scan", "--"}));
  EXPECT_EQ(config["process"]["args"],
            (Json{"/sbin/docker-init", "--", "/tini", "-g", "--", "/dev/farfence/lib/farfence-launcher",
                  "start", "0123456789ab", "", "--", "scan", "--"}));
  EXPECT_EQ(invitation_of(config).hello.spec.name.view(), "scan");
}

TEST(Edits, CanBeUndoneAndNeverRepeatAToken) {
  const Json original = config_with({{"farfence/limit", "1G"}});
  Json config = paged(original);
  EXPECT_NE(invitation_of(config).hello.token, invitation_of(paged(original)).hello.token);
  remove_paging(config);
  EXPECT_EQ(config, original);
}

}  // namespace
}  // namespace farfence::container
