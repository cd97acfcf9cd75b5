// On a made-up /proc and /sys.
#include "client/evictor/held/kernel_held_pages.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace farfence::client {
namespace {

namespace fs = std::filesystem;

class KernelHeldPagesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string name = testing::TempDir() + "held-pages-XXXXXX";
    root_ = mkdtemp(name.data());
    for (const char* directory : {"proc/self/fd", "sys/class/bdi", "sys/module/tls/holders"})
      fs::create_directories(root_ / directory);
    for (int i = 0; i < 200; ++i) append("proc/self/mountinfo", "30 1 0:520 /nfs /0:52 rw - tmpfs nfs rw\n");
    write("proc/filesystems", "nodev\tnfsd\nnodev\tfuse\n");
    write("sys/module/tls/refcnt", "0\n");
    write("proc/sys/kernel/tainted", "512\n");  // It has printed a warning.
    write("proc/sys/kernel/osrelease", "6.12.9-amd64\n");
    give_descriptor("0", "/dev/fuse.log");
    count_nfs_bytes("17 4 0 9 17 13 1 1");
    for (const char* device : {"254:0", "7:10", "btrfs-1", "9p-2"}) add_backing_device(device);
    open();
    ASSERT_FALSE(held_.are_possible());
  }
  void TearDown() override { fs::remove_all(root_); }

  void open() { held_.open((root_ / "proc").c_str(), (root_ / "sys").c_str()); }
  void write(const std::string& path, const std::string& text, std::ios::openmode mode = {}) {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path, mode) << text;
  }
  void append(const std::string& path, const std::string& text) { write(path, text, std::ios::app); }
  void count_device_event() { write("sys/kernel/uevent_seqnum", std::to_string(++events_) + "\n"); }
  void add_backing_device(const std::string& name) {
    write("sys/class/bdi/" + name, "");
    count_device_event();
  }
  void mount(const std::string& type) {
    append("proc/self/mountinfo", "31 1 0:52 / /data rw shared:4 - " + type + " server:/ rw\n");
    add_backing_device("0:52");
  }
  void count_nfs_bytes(const std::string& counts) {
    write("proc/self/mountstats",
          "device a:/ mounted on /a with fstype nfs4 statvers=1.1\n"
          "\tevents:\t1 2 3 \n\tbytes:\t5 6 0 0 5 6 1 1 \n"
          "device server:/ mounted on /data with fstype nfs4 statvers=1.1\n"
          "\tevents:\t1 2 3 \n\tbytes:\t" +
              counts + " \n");
  }
  void give_descriptor(const std::string& number, const std::string& target) {
    fs::create_symlink(target, root_ / "proc/self/fd" / number);
  }

  void load_driver(const std::string& module, const std::string& device, int references) {
    write("sys/module/" + module + "/holders/other", "");
    write("sys/module/" + module + "/refcnt", std::to_string(references) + "\n");
    write("sys/class/misc/" + device, "");
    count_device_event();
  }

  fs::path root_;
  KernelHeldPages held_;

 private:
  int events_ = 0;
};

TEST_F(KernelHeldPagesTest, CephMayHoldPagesWhileItIsMountedAnywhere) {
  add_backing_device("ceph-1");
  EXPECT_TRUE(held_.are_possible());
  fs::remove(root_ / "sys/class/bdi/ceph-1");
  count_device_event();
  EXPECT_FALSE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, SoMayAFileSystemThatIsNotKnown) {
  add_backing_device("newfs-1");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, NfsMayFromItsFirstDirectRead) {
  append("proc/filesystems", "nodev\tnfs\n");
  mount("nfs4");
  EXPECT_FALSE(held_.are_possible());
  count_nfs_bytes("17 4 4096 9 17 13 1 1");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, AMountOutOfSightIsNfsIfTheKernelHasThat) {
  add_backing_device("0:52");
  EXPECT_FALSE(held_.are_possible());
  append("proc/filesystems", "nodev\tnfs\n");
  count_device_event();
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, FuseMayAsSoonAsItsDeviceComes) {
  mount("fuse.sshfs");
  EXPECT_FALSE(held_.are_possible());
  give_descriptor("7", "/fuse");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, FuseMayOnlyOnceItIsMounted) {
  give_descriptor("7", "/dev/fuse (deleted)");
  EXPECT_FALSE(held_.are_possible());
  add_backing_device("8:1-fuseblk");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, CuseNeedsNoMount) {
  give_descriptor("7", "/dev/cuse");
  write("sys/class/cuse/any", "");
  count_device_event();
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, UblkMayInAProcessWithARing) {
  write("sys/class/ublk-char/ublkc0", "");
  count_device_event();
  EXPECT_FALSE(held_.are_possible());
  held_.expect_unlisted_descriptors();
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, FuseMayBesideTooManyDescriptors) {
  for (int number = 1; number < 300; ++number) give_descriptor(std::to_string(number), "socket:[1]");
  EXPECT_FALSE(held_.are_possible());
  mount("fuse");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, TlsMayWhileAnySocketHasIt) {
  write("proc/thread-self/net/tls_stat", "");
  write("sys/module/tls/holders/bonding", "");
  write("sys/module/tls/refcnt", "1\n");
  EXPECT_FALSE(held_.are_possible());
  write("sys/module/tls/refcnt", "2\n");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, TlsMayIfItsSocketsCannotBeCounted) {
  fs::remove_all(root_ / "sys/module/tls");
  open();
  EXPECT_FALSE(held_.are_possible());
  write("proc/thread-self/net/tls_stat", "");
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, AnythingMayOnceTheKernelHasRunForeignCode) {
  for (const char* taints : {"1\n", "4096\n", "8704\n", ""}) {
    write("proc/sys/kernel/tainted", taints);
    EXPECT_TRUE(held_.are_possible()) << taints;
  }
}

TEST_F(KernelHeldPagesTest, VmciMayWhileItsDeviceIsOpen) {
  load_driver("vmw_vmci", "vmci", 1);
  EXPECT_TRUE(held_.are_possible()) << "it was loaded later, so its users cannot be counted";
  open();
  EXPECT_FALSE(held_.are_possible());
  load_driver("vmw_vmci", "vmci", 2);
  EXPECT_TRUE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, KvmMayWhileItHasAGuestOnLinux612) {
  load_driver("kvm_amd", "kvm", 1);
  open();
  EXPECT_FALSE(held_.are_possible());
  load_driver("kvm_amd", "kvm", 2);
  EXPECT_TRUE(held_.are_possible());
  write("proc/sys/kernel/osrelease", "6.18.9\n");
  open();
  EXPECT_FALSE(held_.are_possible());
}

TEST_F(KernelHeldPagesTest, AValkyrieCardMay) {
  write("sys/bus/pci/drivers/bcm-vk/module", "");
  count_device_event();
  EXPECT_TRUE(held_.are_possible());
}

// A directory can be opened, but not read.
TEST_F(KernelHeldPagesTest, NfsMayIfItsFilesCannotBeRead) {
  add_backing_device("0:52");
  for (const char* file : {"proc/filesystems", "proc/self/mountstats"}) {
    fs::remove(root_ / file);
    fs::create_directory(root_ / file);
    open();
    EXPECT_TRUE(held_.are_possible()) << file;
    mount("nfs4");
  }
}

TEST_F(KernelHeldPagesTest, AnythingMayWithoutSysfs) {
  fs::remove_all(root_ / "sys");
  open();
  EXPECT_TRUE(held_.are_possible());
}

}  // namespace
}  // namespace farfence::client
