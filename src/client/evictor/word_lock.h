#pragma once

#include "client/os/kernel.h"

namespace farfence::client {

// For what the evictor and its assistants must do one at a time. The word is 1 meanwhile.
class WordLock {
 public:
  explicit WordLock(Word& word) : word_(word) {
    while (word.exchange(1) != 0) sleep_while(word, 1);
  }
  ~WordLock() { publish(word_, 0); }
  WordLock(const WordLock&) = delete;

 private:
  Word& word_;
};

}  // namespace farfence::client
