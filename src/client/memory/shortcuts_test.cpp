#include "client/memory/shortcuts.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include "base/mapping.h"

namespace farfence::client {
namespace {

// The arena's first page is resident.
class Shortcuts : public testing::Test {
 protected:
  static constexpr size_t kStackBytes = 8 << 20;

  Shortcuts() {
    channel().used.set(0, true);
    channel().resident.set(0, true);
  }

  // On a thread whose stack begins there.
  bool discards_alone_on(std::byte* stack) {
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstack(&attributes, stack, kStackBytes);
    const auto discard = [](void* argument) -> void* {
      auto& self = *static_cast<Shortcuts*>(argument);
      return discard_alone(self.channel(), reinterpret_cast<uintptr_t>(self.arena()), {0, 1}) ? &self
                                                                                              : nullptr;
    };
    pthread_t thread{};
    void* result = nullptr;
    EXPECT_EQ(pthread_create(&thread, &attributes, discard, this), 0);
    pthread_join(thread, &result);
    pthread_attr_destroy(&attributes);
    return result != nullptr;
  }

  [[nodiscard]] std::byte* arena() const { return memory_.as<std::byte>() + kStackBytes; }
  [[nodiscard]] channel::Channel& channel() const { return *channel_.as<channel::Channel>(); }

 private:
  Mapping memory_ = Mapping::zeroed((2 * kStackBytes) + kPageBytes);
  Mapping channel_ = Mapping::zeroed(sizeof(channel::Channel));
};

TEST_F(Shortcuts, AreNotTakenOnAFarStack) {
  EXPECT_FALSE(discards_alone_on(arena() + kPageBytes));
  EXPECT_TRUE(discards_alone_on(arena() - kStackBytes));
}

}  // namespace
}  // namespace farfence::client
