#pragma once

#include <absl/functional/any_invocable.h>

namespace subspace {

template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;

using Task = Callback<void()>;

}  // namespace subspace
