#include "cli/cluster_output.h"
#include "cli/commands.h"
#include "cli/progress_line.h"
#include "cli/text_table.h"
#include "deployment/backup_files.h"
#include "deployment/backup_transfer.h"
#include "deployment/cluster_calls.h"

namespace subspace {
namespace {

struct BackupArguments {
  ConnectionArguments connection;
  PlacementArguments placement;
  SettingsArguments settings;
  std::string backup_directory;
};

// The progress line lasts as long as the result.
ProgressCallback make_progress_printer() {
  return [line = std::make_shared<ProgressLine>()](const TransferProgress& progress) {
    line->show_text(fmt::format("{} of {} snapshots, {}", progress.finished_file_count,
                                progress.file_count,
                                format_byte_count(static_cast<int64_t>(progress.byte_count))));
  };
}

Status run_create(const BackupArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const AdminClient member, arguments.connection.find_member());
  SUBSPACE_RETURN_IF_ERROR(
      create_backup(member, arguments.backup_directory, make_progress_printer()));
  SUBSPACE_ASSIGN_OR_RETURN(const auto manifest, read_backup_manifest(arguments.backup_directory));
  int64_t byte_count = 0;
  for (const internal::BackupFile& file : manifest.files()) byte_count += file.byte_count();
  if (arguments.connection.prints_json) {
    fmt::print("{}", encode_json(manifest, JsonDefaults::kOmit));
  } else {
    fmt::print("Wrote {} shards ({}) as of cluster time {} to {}.\n", manifest.files_size(),
               format_byte_count(byte_count), manifest.cluster_time(), arguments.backup_directory);
  }
  return absl::OkStatus();
}

Status run_restore(const BackupArguments& arguments) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto settings,
                            arguments.settings.load_restored_settings(arguments.backup_directory));
  SUBSPACE_ASSIGN_OR_RETURN(const auto nodes, arguments.connection.list_nodes());
  SUBSPACE_ASSIGN_OR_RETURN(const auto topology, plan_cluster(nodes, settings));
  SUBSPACE_RETURN_IF_ERROR(arguments.placement.check_placement(topology));
  const auto restore = [&](const internal::Topology& named_topology) {
    return restore_backup(nodes, named_topology, arguments.backup_directory,
                          make_progress_printer());
  };
  SUBSPACE_RETURN_IF_ERROR(arguments.connection.found_cluster(topology, restore));
  return wait_and_print_status(arguments.connection, 600s, describe_unready_node);
}

}  // namespace

void add_backup_commands(CommandLine& program) {
  CommandLine backup = program.add_group("backup", "Copy a universe, or restore it");

  CommandLine create = backup.add_command("create", "Copy a running cluster as of one moment");
  BackupArguments& create_arguments = create.set_action(run_create);
  create.add_option("backup_directory", create_arguments.backup_directory,
                    "It must be absent or empty", Presence::kRequired);
  create_arguments.connection.add_options(create);

  CommandLine restore =
      backup.add_command("restore", "Found a cluster from a backup and running, empty nodes");
  BackupArguments& restore_arguments = restore.set_action(run_restore);
  restore.add_option("backup_directory", restore_arguments.backup_directory,
                     "The result of `subspace backup create`", Presence::kRequired);
  restore_arguments.connection.add_options(restore);
  restore_arguments.placement.add_options(restore);
  restore_arguments.settings.add_options(restore);
}

}  // namespace subspace
