#include "net/socket.h"

#include <gtest/gtest.h>

#include "support/status_matchers.h"

namespace subspace {
namespace {

TEST(Socket, ReservedPortAcceptsAListenerButNoSecondReservation) {
  const UniqueDescriptor reservation = reserve_port({"127.0.0.1", 0}).value();
  const Address address{"127.0.0.1", get_local_port(reservation.get())};
  EXPECT_FALSE(reserve_port(address).ok());
  SUBSPACE_EXPECT_OK(open_listening_socket(address).status());
  // The listener has closed, like that of a stopped node.
  EXPECT_FALSE(reserve_port(address).ok());
}

}  // namespace
}  // namespace subspace
