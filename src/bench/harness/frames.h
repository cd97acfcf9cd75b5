// Loopback carries a whole message as one packet, and so hides what a network's frames cost.
#pragma once

#include <string>

namespace farfence::bench {

// Moves the calling thread, and all that it then starts, to a network namespace in which 127.0.0.0/8 is
// reached over a veth pair. One end cuts each send into frames of this MTU, and GRO joins them at the other.
// Needs root.
void use_real_frames(unsigned mtu);

// What that pair has carried, for people.
std::string describe_frames();

}  // namespace farfence::bench
