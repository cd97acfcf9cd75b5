#include "client/os/instructions.h"

#include <cstring>
#include <string_view>

namespace farfence::client {
namespace {

// What follows each opcode, in rows of 16. A capital adds a ModRM byte to what its small letter means.
//
//   n  nothing      b  one byte      w  two bytes      z  two or four, by operand size
//   v  two, four or eight            a  an address     e  three bytes
//   s  a jump's one byte             l  its four       t, u  as b and z if it is `test`, or else nothing
//
// A `p` is a prefix, `r` is REX, `+` leads to another table, and `?` is unknown.
constexpr std::string_view kPlain =
    "NNNNbz??NNNNbz?+"
    "NNNNbz??NNNNbz??"
    "NNNNbzp?NNNNbzp?"
    "NNNNbzp?NNNNbzp?"
    "rrrrrrrrrrrrrrrr"
    "nnnnnnnnnnnnnnnn"
    "??+NppppzZbBnnnn"
    "ssssssssssssssss"
    "BZ?BNNNNNNNNNNNN"
    "nnnnnnnnnn?nnnnn"
    "aaaannnnbznnnnnn"
    "bbbbbbbbvvvvvvvv"
    "BBwn++BZenwnnb?n"
    "NNNN???nNNNNNNNN"
    "ssssbbbbll?snnnn"
    "pnppnnTUnnnnnnNN";
constexpr std::string_view kAfter0f =
    "NNNN?nnnnn?n?N??"
    "NNNNNNNNNNNNNNNN"
    "????????NNNNNNNN"
    "nnnnnn?n+?+?????"
    "NNNNNNNNNNNNNNNN"
    "NNNNNNNNNNNNNNNN"
    "NNNNNNNNNNNNNNNN"
    "BBBBNNNn??NNNNNN"
    "llllllllllllllll"
    "NNNNNNNNNNNNNNNN"
    "nnnNBN??nnnNBNNN"
    "NNNNNNNNNNBNNNNN"
    "NNBNBBBNnnnnnnnn"
    "NNNNNNNNNNNNNNNN"
    "NNNNNNNNNNNNNNNN"
    "NNNNNNNNNNNNNNNN";

// Tables are numbered as in the vector prefixes: 1 is that of 0f, 2 of 0f 38 and 3 of 0f 3a.
char form_in(int table, uint8_t opcode) {
  constexpr std::string_view kOtherTables = "??NB?NN?";
  if (table == 1) return kAfter0f[opcode];
  return table < 8 ? kOtherTables[table] : '?';
}

// Goes on from an opcode that leads to another table.
char read_longer_opcode(Instruction& instruction) {
  uint8_t*& at = instruction.end;
  int table = 1;
  instruction.map = Instruction::Map::other;
  switch (instruction.opcode) {
    case 0xc5:
      at += 1;
      break;
    case 0xc4:
      table = at[0] & 0x1f;
      at += 2;
      break;
    case 0x62:
      table = at[0] & 7;
      at += 3;
      break;
    default:
      if (kAfter0f[*at] == '+') {
        table = *at++ == 0x38 ? 2 : 3;
      } else {
        instruction.map = Instruction::Map::after_0f;
      }
  }
  instruction.opcode = *at++;
  return form_in(table, instruction.opcode);
}

void read_modrm(Instruction& instruction) {
  uint8_t*& at = instruction.end;
  instruction.modrm = *at++;
  if (instruction.rm_is_register()) return;
  const int mode = instruction.modrm >> 6;
  const bool is_indexed = (instruction.modrm & 7) == 4;
  const bool lacks_base = ((is_indexed ? *at++ : instruction.modrm) & 7) == 5 && mode == 0;
  if (lacks_base && !is_indexed) instruction.rip_offset = at - instruction.start;
  at += lacks_base || mode == 2 ? 4 : mode;
}

// Returns a negative number for a letter that is no form.
int immediate_bytes(char form, const Instruction& instruction, bool short_operands, bool short_addresses) {
  const bool is_wide = (instruction.rex & 8) != 0;
  const int usual = short_operands && !is_wide ? 2 : 4;
  const bool is_test = (instruction.reg() & 7) < 2;
  switch (form) {
    case 'n':
      return 0;
    case 'b':
    case 's':
      return 1;
    case 'w':
      return 2;
    case 'e':
      return 3;
    case 'l':
      return 4;
    case 'z':
      return usual;
    case 'v':
      return is_wide ? 8 : usual;
    case 'a':
      return short_addresses ? 4 : 8;
    case 't':
      return is_test ? 1 : 0;
    case 'u':
      return is_test ? usual : 0;
    default:
      return -1;
  }
}

Instruction::Jump jump_of(char form, const Instruction& instruction) {
  const bool begins_transaction = instruction.is(0xc7) && instruction.modrm == 0xf8;
  if (form == 's' || form == 'l' || begins_transaction) return Instruction::Jump::relative;
  const int operation = instruction.reg() & 7;
  const bool leaves = (instruction.is(0xff) && operation >= 2 && operation <= 5) || instruction.is(0xc2) ||
                      instruction.is(0xc3);
  return leaves ? Instruction::Jump::indirect : Instruction::Jump::none;
}

}  // namespace

std::optional<Instruction> decode(uint8_t* start) {
  Instruction instruction{.start = start, .end = start};
  uint8_t*& at = instruction.end;
  bool short_operands = false;
  bool short_addresses = false;
  for (; kPlain[*at] == 'p'; ++at) {
    short_operands |= *at == 0x66;
    short_addresses |= *at == 0x67;
  }
  if (kPlain[*at] == 'r') instruction.rex = *at++;
  instruction.opcode = *at++;
  char form = kPlain[instruction.opcode];
  if (form == '+') form = read_longer_opcode(instruction);
  if (form >= 'A' && form <= 'Z') {
    read_modrm(instruction);
    form += 'a' - 'A';
  }

  const int bytes = immediate_bytes(form, instruction, short_operands, short_addresses);
  if (bytes < 0) return std::nullopt;
  if (bytes == 1) instruction.immediate = *at < 0x80 ? *at : *at - 0x100;
  if (bytes >= 4) std::memcpy(&instruction.immediate, at, sizeof instruction.immediate);
  at += bytes;
  instruction.jump = jump_of(form, instruction);
  return instruction;
}

}  // namespace farfence::client
