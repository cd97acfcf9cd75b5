// On a made-up /proc/self.
#include "client/evictor/held_pages.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace farfence::client {
namespace {

class HeldPagesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory_.data()), nullptr);
    std::filesystem::create_directory(directory_ + "/fd");
    give_descriptor("0", "/dev/fuse.log");
    count_nfs_bytes("17 4 0 9 17 13 1 1");
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void mount(const std::string& type) {
    std::ofstream mounts(directory_ + "/mounts");
    for (int i = 0; i < 200; ++i) mounts << "ceph /nfs ext4 rw,relatime 0 0\n";
    mounts << "server:/ /data " << type << " rw 0 0\n" << std::flush;
    held_.open(directory_.c_str());
  }
  void count_nfs_bytes(const std::string& counts) {
    std::ofstream(directory_ + "/mountstats")
        << "device a:/ mounted on /a with fstype nfs4 statvers=1.1\n"
        << "\tevents:\t1 2 3 \n\tbytes:\t5 6 0 0 5 6 1 1 \n"
        << "device server:/ mounted on /data with fstype nfs4 statvers=1.1\n"
        << "\tevents:\t1 2 3 \n\tbytes:\t" << counts << " \n";
  }
  void give_descriptor(const std::string& number, const std::string& target) {
    std::filesystem::create_symlink(target, directory_ + "/fd/" + number);
  }

  HeldPages held_;

 private:
  std::string directory_ = testing::TempDir() + "held-pages-XXXXXX";
};

TEST_F(HeldPagesTest, LocalFileSystemsPin) {
  mount("xfs");
  EXPECT_FALSE(held_.are_possible());
}

TEST_F(HeldPagesTest, CephMayHoldPagesAtAnyTime) {
  mount("ceph");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(HeldPagesTest, NfsMayFromItsFirstDirectRead) {
  mount("nfs4");
  EXPECT_FALSE(held_.are_possible());
  count_nfs_bytes("17 4 4096 9 17 13 1 1");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(HeldPagesTest, FuseMayOnlyInItsServer) {
  mount("fuse.sshfs");
  EXPECT_FALSE(held_.are_possible());
  give_descriptor("7", "/dev/fuse");
  mount("fuse.sshfs");
  EXPECT_TRUE(held_.are_possible());
}

}  // namespace
}  // namespace farfence::client
