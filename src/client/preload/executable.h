#pragma once

#include "client/os/message.h"

namespace farfence::client {

// What would become of a program that a run started.
struct Prospect {
  enum class Kind : uint8_t { paged, local, refused };

  Kind kind = Kind::paged;
  Message reason;           // Why it would not be paged.
  bool is_for_now = false;  // It could not be examined, for want of a descriptor or the like.
  BoundedText<256> loader;  // Its path, if the program would be paged and names one.
};

// Of the program at `path`, or the interpreter on its #! line. It counts as paged if exec is going to fail by
// itself.
Prospect examine_program(const char* path);

// Whether the real and effective ids do, so that the loader would ignore the preload library.
bool do_ids_differ();

// Zero, or the negative errno with which the loader would fail to read it.
long loaders_error_for(const char* library);

bool is_script(const char* path);
bool is_same_file(const char* path, const char* other_path);

}  // namespace farfence::client
