// The exporter's web server.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "wire/address.h"

namespace farfence::cli {

struct WebPage {
  const char* path;
  const char* content_type;
  std::function<std::string()> text;  // Called on each connection's own thread. It must not throw.
};

// Until the program ends, so `page` must last as long. Returns the address with its port, if that was zero.
Result<Address> serve_page(const WebPage& page, Address address);

}  // namespace farfence::cli
