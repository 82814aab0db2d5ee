#include <map>

#include <absl/strings/ascii.h>

#include "cli/admin_session.h"
#include "cli/json_lines.h"
#include "model/validation.h"
#include "model/version.h"
#include "node/universe_rules.h"
#include "orbit/catalog.h"

namespace subspace {
namespace {

constexpr int kMaxBatchRecords = 2000;
constexpr size_t kMaxBatchBytes = size_t{1} << 20;

int count_records(const v1::OperatorRequest& batch) {
  return batch.create_accounts().accounts_size() + batch.create_vessels().vessels_size();
}

// Validates every record as the cluster will before it sends any, so a bad file changes nothing.
class Importer {
 public:
  explicit Importer(const UniverseRules& rules)
      : rules_(rules), validator_(rules.settings, rules.solar_system) {}

  const SolarSystem& get_solar_system() const { return rules_.solar_system; }

  // `record` creates one account or one vessel.
  Status add_record(const v1::OperatorRequest& record) {
    if (const Refusal refusal = validator_.check_operator_request(record)) {
      return absl::InvalidArgumentError(refusal->message());
    }
    batch_bytes_ += record.ByteSizeLong();
    if (batches_.empty() || batch_bytes_ > kMaxBatchBytes ||
        count_records(batches_.back()) == kMaxBatchRecords) {
      batches_.emplace_back();
      batch_bytes_ = record.ByteSizeLong();
    }
    batches_.back().MergeFrom(record);
    return absl::OkStatus();
  }

  Status send_batches(const AdminSession& session) const {
    if (batches_.empty())
      return absl::InvalidArgumentError(session.file + ": the file has no records");
    v1::OperatorResult total;
    uint64_t record_count = 0;
    for (const v1::OperatorRequest& batch : batches_) {
      const StatusOr<v1::OperatorResult> result = session.send_request(batch);
      if (!result.ok()) {
        return Status(result.status().code(),
                      fmt::format("{}: {} records were imported, and the import stopped at the "
                                  "batch of the next {}: {}",
                                  session.file, record_count, count_records(batch),
                                  std::string(result.status().message())));
      }
      record_count += count_records(batch);
      total.set_account_count(total.account_count() + result->account_count());
      total.mutable_vessel_ids()->MergeFrom(result->vessel_ids());
    }
    if (batches_[0].has_create_vessels()) {
      return session.print_result(total,
                                  fmt::format("created {} vessels\n", total.vessel_ids_size()));
    }
    return session.print_result(
        total, fmt::format("created {} accounts; {} already existed\n", total.account_count(),
                           record_count - total.account_count()));
  }

 private:
  const UniverseRules& rules_;
  RequestValidator validator_;
  std::vector<v1::OperatorRequest> batches_;
  size_t batch_bytes_ = 0;
};

// Batches arrive at different cluster times, so equal times would not give one subspace.
Status resolve_start(const v1::UniverseStatus& universe, v1::NewAccount& account) {
  if (account.has_subspace_id()) {
    if (account.subspace_id() >= universe.cleanup_floor() - universe.cluster_time())
      return absl::OkStatus();
    return absl::InvalidArgumentError(fmt::format("subspace_id {} is before the cleanup floor {}",
                                                  account.subspace_id(), universe.cleanup_floor()));
  }
  if (!account.has_time()) return absl::InvalidArgumentError("time or subspace_id is required");
  if (account.time() < universe.cleanup_floor()) {
    return absl::InvalidArgumentError(fmt::format("time {} is before the cleanup floor {}",
                                                  account.time(), universe.cleanup_floor()));
  }
  if (!account.stops_offline()) account.set_subspace_id(account.time() - universe.cluster_time());
  return absl::OkStatus();
}

Status read_accounts(const AdminSession& session, Importer& importer) {
  v1::OperatorRequest status_request;
  status_request.mutable_get_universe_status();
  SUBSPACE_ASSIGN_OR_RETURN(const v1::OperatorResult status, session.send_request(status_request));
  std::map<uint64_t, std::string> records_by_player;
  return read_json_lines(session.file, [&](const std::string& line) {
    v1::OperatorRequest record;
    v1::NewAccount& account = *record.mutable_create_accounts()->add_accounts();
    SUBSPACE_RETURN_IF_ERROR(decode_json(line, account));
    SUBSPACE_RETURN_IF_ERROR(resolve_start(status.universe_status(), account));
    const auto [entry, is_new] =
        records_by_player.emplace(account.player_id(), account.SerializeAsString());
    if (is_new) return importer.add_record(record);
    if (entry->second == account.SerializeAsString()) return absl::OkStatus();
    return absl::InvalidArgumentError(
        fmt::format("player_id {} has other values on an earlier line", account.player_id()));
  });
}

Status read_vessels(const AdminSession& session, Importer& importer) {
  return read_json_lines(session.file, [&](const std::string& line) {
    v1::OperatorRequest record;
    SUBSPACE_RETURN_IF_ERROR(decode_json(line, *record.mutable_create_vessels()->add_vessels()));
    return importer.add_record(record);
  });
}

Status read_element_sets(const AdminSession& session, Importer& importer) {
  const Body* body = importer.get_solar_system().find_body(session.name);
  if (body == nullptr) {
    return absl::InvalidArgumentError(
        fmt::format("--body \"{}\" is not in the universe", session.name));
  }
  v1::VesselKind kind{};
  if (!v1::VesselKind_Parse("VESSEL_KIND_" + absl::AsciiStrToUpper(session.kind), &kind)) {
    return absl::InvalidArgumentError(
        fmt::format("--kind \"{}\" must be ship, debris or station", session.kind));
  }
  SUBSPACE_ASSIGN_OR_RETURN(const auto entries, read_catalog(session.file, *body));
  for (const CatalogEntry& entry : entries) {
    v1::OperatorRequest record;
    v1::ImportedVessel& imported = *record.mutable_create_vessels()->add_vessels();
    imported.set_owner_id(session.player_id);
    imported.mutable_vessel()->set_name(entry.name);
    imported.mutable_vessel()->set_kind(kind);
    encode_motion(entry.motion, *imported.mutable_vessel()->mutable_state()->mutable_motion());
    if (const Status status = importer.add_record(record); !status.ok()) {
      return Status(status.code(),
                    fmt::format("{}: catalog number {}: {}", session.file, entry.catalog_number,
                                std::string(status.message())));
    }
  }
  return absl::OkStatus();
}

AdminCommand add_import_command(CommandLine& group, const std::string& name,
                                const std::string& description,
                                Status (*read_records)(const AdminSession&, Importer&)) {
  const auto import_file = [read_records](const AdminSession& session) {
    SUBSPACE_ASSIGN_OR_RETURN(const auto topology, session.client.get_message<internal::Topology>(
                                                       "/v1/cluster/topology"));
    SUBSPACE_ASSIGN_OR_RETURN(const auto rules, make_universe_rules(topology.settings()));
    Importer importer(*rules);
    SUBSPACE_RETURN_IF_ERROR(read_records(session, importer));
    return importer.send_batches(session);
  };
  AdminCommand command = add_admin_command(group, name, description, import_file);
  command.add_option("file", command.arguments.file, "The file to import", Presence::kRequired);
  return command;
}

}  // namespace

void add_import_commands(CommandLine& admin) {
  CommandLine group = admin.add_group("import", "Create accounts or vessels from a file");
  add_import_command(group, "accounts", "Import JSON Lines of NewAccount", read_accounts);
  add_import_command(group, "vessels", "Import JSON Lines of ImportedVessel", read_vessels);
  AdminCommand catalog =
      add_import_command(group, "catalog", "Import TLE, OMM CSV or OMM JSON element sets at time 0",
                         read_element_sets);
  catalog.arguments.name = "Earth";
  catalog.arguments.kind = "debris";
  catalog.add_option("--body", catalog.arguments.name, "The central body");
  catalog.add_option("--kind", catalog.arguments.kind, "ship, debris or station");
  catalog.add_option("--owner", catalog.arguments.player_id, {1}, "The owner; by default none");
}

}  // namespace subspace
