#pragma once

namespace subspace {

// Decides when a view or a tracker is refreshed. No method may refresh it.
class ViewOwner {
 public:
  virtual ~ViewOwner() = default;
  // A hint that precedes on_output_earlier(), once the owner itself has been prefetched.
  virtual void prefetch_host() const = 0;
  // A near vessel has a version that is due earlier than the others.
  virtual void on_output_earlier() = 0;
  // Anything else has changed.
  virtual void request_refresh() = 0;
};

}  // namespace subspace
