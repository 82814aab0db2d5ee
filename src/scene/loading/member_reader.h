#pragma once

#include <vector>

#include "scene/stream/member_table.h"

namespace subspace {

// A read of recorded versions: for a new member of a scene, or with no subscription for a Fetch.
struct MemberRead {
  bool is_fetch() const { return subscription_id == 0; }

  VesselId vessel;
  TimeInterval interval;
  uint64_t subscription_id = 0;
};

// Sends recorded versions of one feed's members, from memory or from the store. Only a fetch waits
// for the object store, by itself: a contact that would have to is sent without its versions.
class MemberReader {
 public:
  // `on_batch_read` runs when results have arrived from the store, or with the error.
  MemberReader(FeedServerContext& context, MemberTable& members,
               Callback<void(Status)> on_batch_read);

  // Bounds the results that await credit, and how long a read waits in the background queue.
  // Contacts and fetches each have their own capacity.
  bool has_capacity(RunCause cause) const;
  size_t get_unfinished_fetch_count() const { return unfinished_fetch_count_; }
  // Returns true if the read is finished. Otherwise it joins the next batch.
  bool start_read(const MemberRead& read, SizeClass size_class);
  void submit_batch();

  bool has_results() const { return !results_.is_empty(); }
  // Returns the read that it has finished.
  MemberRead send_next_result();

 private:
  struct StoreRead {
    MemberRead request;
    SizeClass size_class = 0;
    MemberTable::NextStamps::iterator next_stamp;
    VersionRange range;
    bool is_cold_fetch = false;
  };

  void add_result(StoreRead read);
  void start_cold_fetch(StoreRead read);
  void send_range(const MemberRead& read, const VersionRange& range);

  FeedServerContext& context_;
  MemberTable& members_;
  Callback<void(Status)> on_batch_read_;
  size_t unfinished_contact_count_ = 0;
  size_t unfinished_fetch_count_ = 0;
  // These take no capacity from the others.
  size_t cold_fetch_count_ = 0;
  std::vector<StoreRead> batch_;
  SizeClassQueue<StoreRead> results_;
  TaskScope scope_;
};

}  // namespace subspace
