#include "cli/terminal.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/side_thread.h"
#include "base/units.h"

namespace farfence::cli {
namespace {

bool waits_to_complain = true;

bool is_continuation(char byte) { return (byte & 0xc0) == 0x80; }

size_t width_of(const std::string& text) {
  return text.size() - std::ranges::count_if(text, is_continuation);
}

}  // namespace

std::string printable(std::string_view text) {
  const std::string valid = admin::as_sent(text);
  std::string shown;
  for (size_t i = 0; i < valid.size(); ++i) {
    const bool c1_control = valid[i] == '\xc2' && static_cast<uint8_t>(valid[i + 1]) < 0xa0;
    const auto byte = static_cast<uint8_t>(valid[c1_control ? ++i : i]);
    if (c1_control || byte < 0x20 || byte == 0x7f) {
      shown += fmt::format("\\x{:02x}", byte);
    } else {
      shown += valid[i];
    }
  }
  return shown;
}

void say(std::string_view line) {
  fmt::print("{}\n", printable(line));
  std::fflush(stdout);
}

void complain(std::string_view line) {
  const std::string text = fmt::format("farfence: {}\n", printable(line));
  if (waits_to_complain) return fmt::print(stderr, "{}", text);
  SideThread([text] { std::ignore = write(STDERR_FILENO, text.data(), text.size()); }).await_end(100ms);
}

void complain_without_waiting() { waits_to_complain = false; }

void print_json(const Json& json) {
  fmt::print("{}\n", json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace));
  std::fflush(stdout);
}

std::optional<size_t> terminal_rows() {
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0) return {};
  return size.ws_row > 0 ? size.ws_row : 24;
}

std::string text_of(const Json& object, const char* key) { return object.value(key, "-"); }

std::string size_of(const Json& object, const char* key) {
  const auto value = object.find(key);
  return value != object.end() && value->is_number() ? format_size(*value) : "-";
}

Table::Table(std::vector<std::string> headings, size_t text_columns)
    : rows_{std::move(headings)}, text_columns_(text_columns) {}

void Table::add(std::vector<std::string> row) {
  for (std::string& cell : row) cell = printable(cell);
  rows_.push_back(std::move(row));
}

void Table::print() const {
  if (rows_.size() == 1) return;
  std::vector<size_t> widths(rows_.front().size());
  for (const auto& row : rows_) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], width_of(row[i]));
  }
  fmt::print("\n");
  for (const auto& row : rows_) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      const std::string padding(widths[i] - width_of(row[i]), ' ');
      line += (i < text_columns_ ? row[i] + padding : padding + row[i]) + "  ";
    }
    fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
  }
  std::fflush(stdout);
}

}  // namespace farfence::cli
