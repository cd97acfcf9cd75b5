#include "container/runc_call.h"

#include <set>

namespace farfence::container {
namespace {

// Of runc itself, and of `create`, `run`, `exec` and `checkpoint`.
const std::set<std::string> kTakeValues{"log",
                                        "log-format",
                                        "root",
                                        "criu",
                                        "rootless",
                                        "bundle",
                                        "console-socket",
                                        "pidfd-socket",
                                        "pid-file",
                                        "preserve-fds",
                                        "cwd",
                                        "env",
                                        "user",
                                        "additional-gids",
                                        "process",
                                        "process-label",
                                        "apparmor",
                                        "cap",
                                        "cgroup",
                                        "image-path",
                                        "work-path",
                                        "parent-path",
                                        "status-fd",
                                        "page-server",
                                        "manage-cgroups-mode",
                                        "empty-ns"};

const std::map<std::string, std::string> kLongNames{{"b", "bundle"},          {"e", "env"},     {"u", "user"},
                                                    {"g", "additional-gids"}, {"p", "process"}, {"c", "cap"}};

}  // namespace

// Go's flags take one dash or two, and a value after a space or an equals sign. They may follow the id,
// except in `exec`.
RuncCall::RuncCall(const std::vector<std::string>& words) {
  for (size_t at = 0; at < words.size() && (command != "exec" || id.empty()); ++at) {
    const std::string& word = words[at];
    if (const size_t start = word.find_first_not_of('-'); start != 0) {
      if (start == std::string::npos) continue;
      const size_t equals = word.find('=');
      std::string name = word.substr(start, equals - start);
      if (kLongNames.contains(name)) name = kLongNames.at(name);
      if (equals != std::string::npos) {
        options_[name] = word.substr(equals + 1);
      } else if (kTakeValues.contains(name) && at + 1 < words.size()) {
        options_[name] = words[++at];
      }
    } else if (command.empty()) {
      global_options.assign(words.begin(), words.begin() + static_cast<std::ptrdiff_t>(at));
      command = word;
    } else if (id.empty()) {
      id = word;
      after_id = at + 1;
    }
  }
}

std::string RuncCall::option(const std::string& name, const std::string& otherwise) const {
  return options_.contains(name) ? options_.at(name) : otherwise;
}

}  // namespace farfence::container
