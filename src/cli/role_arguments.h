#pragma once

#include <string>

#include "auth/token.h"
#include "cli/command_line.h"

namespace subspace {

// The login name of the user who runs this process, or an empty string.
std::string get_user_name();

// Whom a new token identifies.
struct RoleArguments {
  void add_options(CommandLine& command);
  int count_roles() const { return (player_id != 0) + is_operator + is_moderator + is_monitor; }
  Identity make_identity() const;

  uint64_t player_id = 0;
  uint64_t start_beside_id = 0;
  bool is_operator = false;
  bool is_moderator = false;
  bool is_monitor = false;
  std::string subject;
};

}  // namespace subspace
