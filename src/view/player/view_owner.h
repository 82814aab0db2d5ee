#pragma once

namespace subspace {

// Decides when a view or a tracker is refreshed. Neither method may refresh it.
class ViewOwner {
 public:
  virtual ~ViewOwner() = default;
  // A near vessel has a version that is due earlier than the others.
  virtual void on_output_earlier() = 0;
  // Anything else has changed.
  virtual void request_refresh() = 0;
};

}  // namespace subspace
