// Tables for people to read on a terminal.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace remora {

using Table = std::vector<std::vector<std::string>>;

// Aligns the first `left_column_count` columns on the left and the others on the right, two spaces
// apart. No line has trailing spaces.
std::string format_table(const Table& rows, size_t left_column_count = SIZE_MAX);

}  // namespace remora
