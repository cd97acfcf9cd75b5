#pragma once

#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::donor {

// All zeros if the request is no read.
inline wire::Read read_in(Bytes request) {
  wire::Reader reader(request);
  const auto* header = reader.take<wire::Header>();
  const auto* read =
      header != nullptr && header->kind == wire::Kind::read ? reader.take<wire::Read>() : nullptr;
  return read != nullptr ? *read : wire::Read{};
}

}  // namespace farfence::donor
