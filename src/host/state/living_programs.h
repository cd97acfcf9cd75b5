// Finds programs without their records, by the channels that they have mapped.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/text.h"

namespace farfence::host {

Name own_kernel_boot();
uint64_t own_pid_namespace();

// Whether /proc shows every process of that namespace. One that has ended cannot be told from one that is
// hidden, except from the machine's first.
bool sees_into(uint64_t pid_namespace);

// The processes that map something with `channel` in its name, and nothing that is `excused`. Those that are
// just ending are given a moment.
std::vector<int> living_programs(const std::string& channel, const std::vector<std::string>& excused = {});

}  // namespace farfence::host
