#include "cli/role_arguments.h"

#include <pwd.h>
#include <unistd.h>

namespace subspace {

std::string get_user_name() {
  const passwd* user = ::getpwuid(::getuid());
  return user != nullptr ? user->pw_name : "";
}

void RoleArguments::add_options(CommandLine& command) {
  command.add_option("--player", player_id, {1}, "Sign for this player id");
  command.add_option("--start-beside", start_beside_id, {1},
                     "Let a new account start in this player's subspace");
  command.add_flag("--operator", is_operator, "Sign for an operator");
  command.add_flag("--moderator", is_moderator,
                   "Sign for a moderator of accounts, chat and vessel names");
  command.add_flag("--monitor", is_monitor, "Sign for a reader of metrics and cluster status only");
  command.add_option("--subject", subject,
                     "The operator's or moderator's name in the log; by default your user name");
}

Identity RoleArguments::make_identity() const {
  return {.player = PlayerId(player_id),
          .is_operator = is_operator,
          .is_monitor = is_monitor,
          .is_moderator = is_moderator,
          .subject = subject.empty() && player_id == 0 ? get_user_name() : subject,
          .start_beside = PlayerId(start_beside_id)};
}

}  // namespace subspace
