// Obeys lines of its input. "fill X" writes that letter over its heap, and "read" lists the letters there.
#include <algorithm>
#include <iostream>
#include <set>
#include <string>
#include <vector>

int main() {
  constexpr size_t kPageBytes = 4096;
  std::vector<char> heap(size_t{3} << 20);
  std::cout << "answer: ready\n" << std::flush;
  for (std::string line; std::getline(std::cin, line);) {
    std::set<char> letters;
    if (line.starts_with("fill ")) {
      std::ranges::fill(heap, line.back());
      letters.insert(line.back());
    } else {
      for (size_t offset = 0; offset < heap.size(); offset += kPageBytes) letters.insert(heap[offset]);
    }
    std::cout << "answer: " << std::string(letters.begin(), letters.end()) << '\n' << std::flush;
  }
}
