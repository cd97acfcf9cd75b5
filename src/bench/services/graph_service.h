// A graph service of linked objects, as somebody would write it who had never heard of far memory. The files
// beside this one hold the same service in Java, Go, JavaScript and Python. Each takes the path of a Unix
// socket, and answers these lines on every connection:
//
//   add ID NAME             Makes a vertex.
//   link ID ID...           Sets its edges.
//   post ID TEXT            Replaces its post with a new object.
//   walk ID FROM FAN NEXT   Answers with its post, and the names of FAN neighbours from the place FROM. Each
//                           is followed by the names of its own first NEXT neighbours.
//   collect                 Collects the whole heap, and answers with the number of vertices.
//
// It needs no lock, since one connection loads the graph, and then each post is used by only one.
#pragma once

#include <string>

namespace farfence::bench {

[[noreturn]] void serve_graph(const std::string& socket);

}  // namespace farfence::bench
