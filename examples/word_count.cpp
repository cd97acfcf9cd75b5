// Counts the words on standard input, in a standard container whose memory is far.
#include <farfence.hpp>
#include <iostream>
#include <map>
#include <string>

int main() try {
  farfence::attach();
  farfence::MemoryResource far;
  std::pmr::unsynchronized_pool_resource pool(&far);

  std::pmr::map<std::pmr::string, long> counts(&pool);
  for (std::pmr::string word; std::cin >> word;) ++counts[word];
  for (const auto& [word, count] : counts) std::cout << count << ' ' << word << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
