#include "client/preload/executable.h"

#include <elf.h>
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/fd.h"

namespace farfence::client {
namespace {

class ExecutableTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(directory_.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string write(const std::string& name, std::string_view contents, mode_t mode = 0755) {
    const std::string path = directory_ + "/" + name;
    std::ofstream(path) << contents;
    chmod(path.c_str(), mode);
    return path;
  }

  std::string write_elf(const std::string& name, uint16_t machine, mode_t mode = 0755) {
    const Elf64_Ehdr header{.e_ident = {ELFMAG0, 'E', 'L', 'F', ELFCLASS64}, .e_machine = machine};
    return write(name, {reinterpret_cast<const char*>(&header), sizeof header}, mode);
  }

  static testing::AssertionResult is_refused(const std::string& path, std::string_view cause) {
    const Message reason = why_not_preloadable(path.c_str()).value_or(Message({"accepted"}));
    return testing::AssertionResult(reason.view().find(cause) != std::string_view::npos) << reason.view();
  }

 private:
  std::string directory_ = testing::TempDir() + "farfence-XXXXXX";
};

TEST_F(ExecutableTest, AcceptsDynamicProgramsTheirScriptsAndTheLoader) {
  EXPECT_FALSE(why_not_preloadable("/bin/sh"));
  EXPECT_FALSE(why_not_preloadable("/lib64/ld-linux-x86-64.so.2"));
  EXPECT_FALSE(why_not_preloadable(write("script", "#! /bin/sh -e\n").c_str()));
}

TEST_F(ExecutableTest, LeavesTheCallersLockOnTheFile) {
  const std::string script = write("script", "#!/bin/sh\n");
  const Fd file(open(script.c_str(), O_RDONLY));
  struct flock lock{.l_type = F_RDLCK};
  ASSERT_EQ(fcntl(file.get(), F_SETLK, &lock), 0);
  EXPECT_FALSE(why_not_preloadable(script.c_str()));
  lock.l_type = F_WRLCK;
  ASSERT_EQ(fcntl(file.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_pid, getpid());
}

TEST_F(ExecutableTest, NamesTheCause) {
  EXPECT_TRUE(is_refused(write_elf("a", EM_X86_64), "statically linked"));
  EXPECT_TRUE(is_refused(write_elf("b", EM_AARCH64), "not an x86-64"));
  EXPECT_TRUE(is_refused(write_elf("c", EM_X86_64, 04755), "set-uid"));
  EXPECT_TRUE(is_refused(write_elf("d", EM_X86_64, 02755), "set-gid"));
}

TEST_F(ExecutableTest, FollowsInterpreters) {
  const std::string inner = write("inner", "#!" + write_elf("static", EM_X86_64) + " -x\n");
  EXPECT_TRUE(is_refused(write("outer", "#!\t" + inner), "static is statically linked"));
}

TEST_F(ExecutableTest, LeavesOtherFailuresToExec) {
  EXPECT_FALSE(why_not_preloadable("/no/such/file"));
  EXPECT_FALSE(why_not_preloadable("/"));
  EXPECT_FALSE(why_not_preloadable(write("empty", "").c_str()));
  EXPECT_FALSE(why_not_preloadable(write_elf("data", EM_X86_64, 0644).c_str()));
  EXPECT_FALSE(why_not_preloadable(write("loop", "#!" + write("loop", "")).c_str()));
}

}  // namespace
}  // namespace farfence::client
