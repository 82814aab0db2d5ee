#pragma once

#include <vector>

#include "checker/view_scan.h"

namespace subspace::checker {

// Checks the GetViewDefinitions of one connection: each definition of a reply must be that of a
// version which the view held at some moment between the request and the reply.
class DefinitionBatchCheck {
 public:
  DefinitionBatchCheck(const Run& run, const Connection& connection, Findings& findings)
      : run_(run), connection_(connection), findings_(findings) {}

  void on_request_sent(const v1::Request& request, const ViewSample& view);
  // `read` describes the frame.
  void on_frame(const Read& read, const RecordedFrame& frame);

 private:
  struct OpenRequest {
    uint64_t request_id = 0;
    // For each vessel that it names, the sequences that the view has held since it was sent.
    HashMap<uint64_t, std::vector<uint64_t>> held_sequences;
  };

  void check_batch(const OpenRequest& request, const v1::DefinitionBatch& batch, Read read);

  const Run& run_;
  const Connection& connection_;
  Findings& findings_;
  // In the order sent.
  std::vector<OpenRequest> open_requests_;
};

}  // namespace subspace::checker
