#pragma once

#include <string>
#include <string_view>

namespace farfence::admin {

// Whether what a user has typed means that container: its name, its long id, its pod with or without the
// namespace, or that and the name. The pod is NAMESPACE/NAME, or empty.
inline bool names_container(std::string_view typed, std::string_view container, std::string_view pod) {
  constexpr size_t kLongIdBytes = 64;
  if (container.empty()) return false;
  if (pod.empty())
    return typed == container || (typed.size() == kLongIdBytes && typed.starts_with(container));
  const std::string end = "/" + std::string(typed);
  const std::string pods_path = "/" + std::string(pod);
  return pods_path.ends_with(end) || (pods_path + "/" + std::string(container)).ends_with(end);
}

}  // namespace farfence::admin
