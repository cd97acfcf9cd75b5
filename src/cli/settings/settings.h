// A command's options, and the values that they were given. Flags and configuration keys share this one
// table.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "wire/transport.h"

namespace farfence::cli {

// Each names the alternative of Parsed that it yields.
enum class Type {
  flag,         // bool
  text,         // std::string
  name,         // std::string, fit for a wire Name
  path,         // std::string
  count,        // uint64_t
  size,         // uint64_t
  rate,         // uint64_t
  duration,     // Duration
  slowdown,     // uint64_t, in thousandths
  address,      // std::string: HOST:PORT, not yet resolved
  choice,       // std::string, one of the option's choices
  reservation,  // WrittenReservation
};

// Only a host looks its user up, so that one file can serve machines that lack the user.
struct WrittenReservation {
  std::string name;
  uint64_t bytes = 0;
  std::string user;
  uint64_t copies = 0;
  uint64_t room_bytes = 0;
  uint64_t slowdown_thousandths = 0;
};
using Parsed = std::variant<bool, std::string, uint64_t, Duration, WrittenReservation>;

enum class Form {
  single,
  list,      // Repeated, or separated by commas.
  required,  // A single that must be given.
  operand,   // Required, and given by position.
};

struct Option {
  std::string_view name;
  Type type{};
  std::string_view help;
  std::string_view fallback;  // Empty for none.
  Form form = Form::single;
  std::string_view choices;  // As in "far|local".
};

constexpr Option choice_of(std::string_view name, std::string_view choices, std::string_view help,
                           std::string_view fallback = {}) {
  return {name, Type::choice, help, fallback, Form::single, choices};
}

using Options = std::vector<Option>;

Options operator+(Options first, const Options& second);
const Option* find_option(const Options& options, std::string_view name);

// Holds only values that parsed. Asking for a missing value, or for the wrong type, is a bug.
class Settings {
 public:
  // `origin` opens every message about the value: "--cache" or "farfence.toml:7: cache".
  Result<> add(const Option& option, std::string_view text, const std::string& origin);
  // Takes the values of every option that has none here.
  void fill_from(const Settings& other);
  void erase(const std::string& name) { entries_.erase(name); }
  void fill_defaults(const Options& options);

  [[nodiscard]] bool has(std::string_view name) const { return entries_.contains(name); }
  [[nodiscard]] bool flag(std::string_view name) const { return has(name) && get<bool>(name); }

  template <typename T = std::string>
  [[nodiscard]] T get(std::string_view name) const {
    FARFENCE_CHECK(has(name));
    return all<T>(name).back();
  }

  template <typename T = std::string>
  [[nodiscard]] T get_or(std::string_view name, T otherwise) const {
    return has(name) ? get<T>(name) : std::move(otherwise);
  }

  template <typename T = std::string>
  [[nodiscard]] std::vector<T> all(std::string_view name) const {
    std::vector<T> values;
    if (const auto entry = entries_.find(name); entry != entries_.end()) {
      for (const Parsed& value : entry->second.values) values.push_back(std::get<T>(value));
    }
    return values;
  }

  // Looks up an address, which may block unless it is known.
  [[nodiscard]] Result<Address> resolve(std::string_view name) const;
  // The values as they were written.
  [[nodiscard]] std::vector<std::string> texts(std::string_view name) const;
  [[nodiscard]] const std::string& origin(std::string_view name) const;
  // An error that points at where the option was set.
  [[nodiscard]] tl::unexpected<std::string> blame(std::string_view name, const std::string& cause) const;

  // What the same command line would give now, when the configuration file may have been edited.
  std::function<Result<Settings>()> read_again;
  // By HOST:PORT as it was written. These are not looked up.
  std::map<std::string, std::vector<Address>> known_addresses;

 private:
  struct Entry {
    std::string origin;
    std::vector<std::string> texts;
    std::vector<Parsed> values;
  };

  std::map<std::string, Entry, std::less<>> entries_;
};

}  // namespace farfence::cli
