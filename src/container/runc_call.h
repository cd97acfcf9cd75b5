// One of runc's command lines, as far as farfence-runc must understand it.
#pragma once

#include <map>
#include <string>
#include <vector>

namespace farfence::container {

struct RuncCall {
  // Without the program's name. What is missing is left empty, for runc to complain of.
  explicit RuncCall(const std::vector<std::string>& words);

  // By its long name.
  [[nodiscard]] std::string option(const std::string& name, const std::string& otherwise = {}) const;

  std::vector<std::string> global_options;
  std::string command;
  std::string id;
  size_t after_id = 0;  // Where the program of `exec` begins, if it has one.

 private:
  std::map<std::string, std::string> options_;
};

}  // namespace farfence::container
