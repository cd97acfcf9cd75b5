// Output for people. Names come from other users, so nothing in them may steer a terminal.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "admin/protocol.h"

namespace farfence::cli {

using admin::Json;

// Spells out control characters, and replaces invalid UTF-8.
std::string printable(std::string_view text);

void say(std::string_view line);       // To standard output.
void complain(std::string_view line);  // To standard error, after the program's name.
// For a daemon, which must not wait for a log that is stuck. Its complaints may then come late, or never.
void complain_without_waiting();
void print_json(const Json& json);

// Of standard output. Empty if it is no terminal.
std::optional<size_t> terminal_rows();

// A string or a byte count in a JSON object, or "-" if it is missing.
std::string text_of(const Json& object, const char* key);
std::string size_of(const Json& object, const char* key);

class Table {
 public:
  // The first `text_columns` are aligned to the left, and the rest to the right.
  Table(std::vector<std::string> headings, size_t text_columns);

  void add(std::vector<std::string> row);
  // Prints nothing if there are no rows.
  void print() const;

 private:
  std::vector<std::vector<std::string>> rows_;
  size_t text_columns_;
};

}  // namespace farfence::cli
