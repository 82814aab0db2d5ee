#pragma once

#include <map>
#include <set>
#include "model/refusal.h"
#include "view/reads/read_client.h"
#include "view/view_service.h"

namespace subspace {

// Turns one-shot reads into replies; ViewService has the contract.
class VesselReads {
 public:
  using ReplyCallback = ViewService::ReplyCallback;

  VesselReads(ViewContext& context, ReadClient& client)
      : context_(context), client_(client), decoder_(context.system) {}

  void get_vessel(VesselId vessel, UniverseTime time, ReplyCallback on_done,
                  bool is_for_write = false);
  void list_vessels(const v1::ListVessels& listing, UniverseTime time, const Searcher& searcher,
                    ReplyCallback on_done);
  void find_approaches(const v1::FindApproaches& search, UniverseTime time,
                       const Searcher& searcher, ReplyCallback on_done);
  void list_versions(const v1::ListVersions& listing, ReplyCallback on_done);
  void finalize_refusal(const v1::Error& provisional, ReplyCallback on_done);

 private:
  struct Answer {
    std::vector<internal::ReadResponse> responses;
    // Those of all responses, up to `cursor`.
    std::vector<HeldVersionPtr> versions;
    // Each node's page is complete up to its own cursor, and this is the lowest of them, or zero.
    uint64_t cursor = 0;
    // Listings: a version with a lower pair time has its other half in the responses' shards.
    ClusterTime low_watermark = kEndOfClusterTime;
    UniverseTime cleanup_floor;
  };

  // One ListVessels, over all its reads.
  struct Listing {
    internal::ReadRequest request;
    Searcher searcher;
    ReplyCallback on_done;
    // Of the last page.
    size_t dropped_visitor_count = 0;
  };
  using ListingPtr = std::shared_ptr<Listing>;

  struct FoundBody {
    internal::VesselBody entry;
    // Docked vessels only. It identifies the dock, because only leaving the host changes it.
    UniverseTime motion_epoch;
  };
  using BodiesByVessel = std::map<uint64_t, FoundBody>;

  void run_read(std::vector<ShardId> shards, internal::ReadRequest request,
                Callback<v1::Reply(Answer&)> make_reply, ReplyCallback on_done);
  // `on_answer` gets the reason if there is no valid answer.
  void read_answer(std::vector<ShardId> shards, internal::ReadRequest request,
                   Callback<void(Refusal, Answer&)> on_answer);
  // From the shard of `vessel` on.
  std::vector<ShardId> list_shards(VesselId vessel = {}) const;
  static void charge_answer(const Answer& answer, const Searcher& searcher);
  void continue_listing(const ListingPtr& listing);
  void finish_listing(const ListingPtr& listing, v1::Reply page);
  // Continues `listing` without the visitors of the hosts that are at other bodies.
  void skip_visitors_elsewhere(const ListingPtr& listing);
  v1::Reply make_approach_list(const Answer& answer, size_t limit, UniverseTime time) const;
  // Reads a page in which each two-vessel write is on both vessels or on neither.
  void read_page(const ListingPtr& listing, int64_t awaited_pair_time, ReplyCallback on_done);
  // Reads a page in which no visitor's host was removed during the read. `absent_hosts` were found
  // absent before it.
  void read_page_with_hosts(const ListingPtr& listing, std::set<uint64_t> absent_hosts,
                            ReplyCallback on_done);
  // Drops the docked visitors of `page` whose hosts are not at `body`.
  void filter_visitors(v1::Reply page, BodiesByVessel host_bodies, BodyId body, UniverseTime time,
                       ReplyCallback on_done);
  // Omits the vessels that do not exist at `time`.
  void find_bodies(const std::set<uint64_t>& vessel_ids, UniverseTime time,
                   Callback<void(Refusal, BodiesByVessel)> on_done);
  Answer decode_responses(std::vector<internal::ReadResponse> responses);
  // Sorts the versions by vessel, and keeps the first `limit`.
  static void truncate_page(Answer& answer, size_t limit);
  v1::Reply make_page(const Answer& answer, UniverseTime time) const;
  v1::VesselRecord make_record(const HeldVersion& version, UniverseTime time) const;
  uint32_t get_page_size(uint32_t limit) const {
    return limit == 0 ? context_.settings.max_page_size() : limit;
  }

  ViewContext& context_;
  ReadClient& client_;
  VersionDecoder decoder_;
};

}  // namespace subspace
