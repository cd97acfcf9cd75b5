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

using enum Prospect::Kind;

bool is_paged(const char* path) { return examine_program(path).kind == paged; }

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

  static testing::AssertionResult is_not_paged(const std::string& path, Prospect::Kind kind,
                                               std::string_view cause) {
    const Prospect prospect = examine_program(path.c_str());
    const std::string_view reason = prospect.reason.view();
    return testing::AssertionResult(prospect.kind == kind && reason.find(cause) != std::string_view::npos)
           << reason;
  }

 private:
  std::string directory_ = testing::TempDir() + "farfence-XXXXXX";
};

TEST_F(ExecutableTest, AcceptsDynamicProgramsTheirScriptsAndTheLoader) {
  EXPECT_TRUE(is_paged("/bin/sh"));
  EXPECT_TRUE(is_paged("/lib64/ld-linux-x86-64.so.2"));
  EXPECT_TRUE(is_paged(write("script", "#! /bin/sh -e\n").c_str()));
}

TEST_F(ExecutableTest, LeavesTheCallersLockOnTheFile) {
  const std::string script = write("script", "#!/bin/sh\n");
  const Fd file(open(script.c_str(), O_RDONLY));
  struct flock lock{.l_type = F_RDLCK};
  ASSERT_EQ(fcntl(file.get(), F_SETLK, &lock), 0);
  EXPECT_TRUE(is_paged(script.c_str()));
  lock.l_type = F_WRLCK;
  ASSERT_EQ(fcntl(file.get(), F_OFD_GETLK, &lock), 0);
  EXPECT_EQ(lock.l_pid, getpid());
}

TEST_F(ExecutableTest, NamesTheCause) {
  EXPECT_TRUE(is_not_paged(write_elf("a", EM_X86_64), local, "statically linked"));
  EXPECT_TRUE(is_not_paged(write_elf("b", EM_AARCH64), refused, "not an x86-64"));
  EXPECT_TRUE(is_not_paged(write_elf("c", EM_X86_64, 04755), refused, "set-uid"));
  EXPECT_TRUE(is_not_paged(write_elf("d", EM_X86_64, 02755), refused, "set-gid"));
}

TEST_F(ExecutableTest, FollowsInterpreters) {
  const std::string inner = write("inner", "#!" + write_elf("static", EM_X86_64) + " -x\n");
  EXPECT_TRUE(is_not_paged(write("outer", "#!\t" + inner), local, "static is statically linked"));
}

TEST_F(ExecutableTest, LeavesOtherFailuresToExec) {
  EXPECT_TRUE(is_paged("/no/such/file"));
  EXPECT_TRUE(is_paged("/"));
  EXPECT_TRUE(is_paged(write("empty", "").c_str()));
  EXPECT_TRUE(is_paged(write_elf("data", EM_X86_64, 0644).c_str()));
  EXPECT_TRUE(is_paged(write("loop", "#!" + write("loop", "")).c_str()));
}

}  // namespace
}  // namespace farfence::client
