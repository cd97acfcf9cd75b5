#pragma once

#include "net/listener.h"

namespace farfence::donor {

using net::Responder;

}  // namespace farfence::donor
