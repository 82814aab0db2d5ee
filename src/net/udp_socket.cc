#include "net/udp_socket.h"

#include <netinet/in.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>

#include "common/check.h"
#include "net/socket.h"

namespace subspace {
namespace {

constexpr Duration kPollInterval = 800us;
// Long iterations must still keep up with the arrivals.
constexpr size_t kMaxBatchesPerPoll = 64;
// Its receivers prefetch the state of a whole batch.
constexpr size_t kMaxReceiveBatchSize = 32;
constexpr size_t kMinBatchSizeForPolling = 3;
constexpr int kMaxEmptyPolls = 4;

// The control message with a datagram's local address. Without it, the kernel would answer from the
// host's primary address, which a connected client and its NAT drop.
struct LocalAddressMessage {
  void encode_address(int family, const DatagramAddress& address) {
    const bool is_ipv4 = family == AF_INET;
    header = {.cmsg_len = CMSG_LEN(is_ipv4 ? sizeof(in_pktinfo) : sizeof(in6_pktinfo)),
              .cmsg_level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6,
              .cmsg_type = is_ipv4 ? IP_PKTINFO : IPV6_PKTINFO};
    data = {};
    std::ranges::copy_n(&address[kSocketAddressWords], is_ipv4 ? 1 : 4, &data[is_ipv4 ? 1 : 0]);
  }

  void decode_address(int family, DatagramAddress& address) const {
    const bool is_ipv4 = family == AF_INET;
    std::ranges::copy_n(&data[is_ipv4 ? 1 : 0], is_ipv4 ? 1 : 4, &address[kSocketAddressWords]);
  }

  // A cmsghdr, which ends in a flexible array.
  struct {
    size_t cmsg_len;
    int cmsg_level;
    int cmsg_type;
  } header;
  // An in_pktinfo, whose second word is the address, or an in6_pktinfo, which begins with it.
  std::array<uint32_t, 5> data;
};
static_assert(sizeof(LocalAddressMessage) == CMSG_SPACE(sizeof(in6_pktinfo)));

// The argument of sendmmsg() and recvmmsg(). It points into the datagrams.
struct MessageHeaders {
  MessageHeaders(std::span<Datagram> datagrams, int wildcard_family) {
    for (size_t index = 0; index < datagrams.size(); ++index) {
      Datagram& datagram = datagrams[index];
      buffers[index] = {const_cast<char*>(datagram.bytes.data()), datagram.bytes.size()};
      headers[index] = {.msg_hdr = {.msg_name = datagram.address.data(),
                                    .msg_namelen = sizeof(sockaddr_in6),
                                    .msg_iov = &buffers[index],
                                    .msg_iovlen = 1}};
      if (wildcard_family == AF_UNSPEC) continue;
      local_addresses[index].encode_address(wildcard_family, datagram.address);
      headers[index].msg_hdr.msg_control = &local_addresses[index];
      headers[index].msg_hdr.msg_controllen = local_addresses[index].header.cmsg_len;
    }
  }

  std::array<iovec, UdpSocket::kMaxBatchSize> buffers;
  std::array<LocalAddressMessage, UdpSocket::kMaxBatchSize> local_addresses;
  std::array<mmsghdr, UdpSocket::kMaxBatchSize> headers;
};

void send_batch(int socket, int wildcard_family, std::span<Datagram> datagrams) {
  MessageHeaders messages(datagrams, wildcard_family);
  // A datagram that fails is skipped, as if the network had lost it.
  for (size_t index = 0; index < datagrams.size();) {
    index += std::max(sendmmsg(socket, &messages.headers[index], datagrams.size() - index, 0), 1);
  }
}

}  // namespace

UdpSocket::UdpSocket(EpollLoop& loop, UniqueDescriptor socket, size_t batch_size, Receiver receiver)
    : loop_(loop),
      socket_(std::move(socket)),
      wildcard_family_(find_wildcard_family(socket_.get())),
      batch_size_(std::min(batch_size, kMaxBatchSize)),
      receiver_(std::move(receiver)),
      poll_timer_(loop, [this] { receive_datagrams(); }),
      tasks_(loop) {
  if (batch_size_ > 1) output_bytes_.reserve(batch_size_ * kMaxDatagramBytes);
  loop_.watch_descriptor(socket_.get(), EPOLLIN, *this);
}

UdpSocket::~UdpSocket() { loop_.watch_descriptor(socket_.get(), 0, *this); }

void UdpSocket::send_datagram(const Datagram& datagram) {
  SUBSPACE_CHECK(datagram.bytes.size() <= kMaxDatagramBytes);
  Datagram queued = datagram;
  if (batch_size_ == 1) return send_batch(socket_.get(), wildcard_family_, {&queued, 1});
  if (output_.empty()) tasks_.post([this] { flush_output(); });
  const size_t offset = output_bytes_.size();
  queued.bytes = std::string_view(output_bytes_.append(datagram.bytes)).substr(offset);
  output_.push_back(queued);
  if (output_.size() == batch_size_) flush_output();
}

void UdpSocket::flush_output() {
  send_batch(socket_.get(), wildcard_family_, output_);
  output_.clear();
  output_bytes_.clear();
}

void UdpSocket::receive_datagrams() {
  const auto self = shared_from_this();
  const size_t batch_size = std::min(batch_size_, kMaxReceiveBatchSize);
  size_t count = receive_batch(batch_size);
  for (size_t batch_count = 1;
       batch_size > 1 && batch_count < kMaxBatchesPerPoll && count == batch_count * batch_size;
       ++batch_count) {
    count += receive_batch(batch_size);
  }
  if (count >= kMinBatchSizeForPolling) remaining_empty_polls_ = kMaxEmptyPolls;
  if (count == 0 && remaining_empty_polls_ > 0) --remaining_empty_polls_;
  const bool is_polling = remaining_empty_polls_ > 0;
  loop_.watch_descriptor(socket_.get(), is_polling ? 0U : uint32_t{EPOLLIN}, *this);
  if (is_polling) poll_timer_.start(kPollInterval);
}

size_t UdpSocket::receive_batch(size_t batch_size) {
  std::array<std::array<char, kMaxDatagramBytes>, kMaxReceiveBatchSize> storage;
  std::array<Datagram, kMaxReceiveBatchSize> datagrams{};
  for (size_t index = 0; index < batch_size; ++index) {
    datagrams[index].bytes = {storage[index].data(), kMaxDatagramBytes};
  }
  MessageHeaders messages{std::span(datagrams).first(batch_size), wildcard_family_};
  // An error reports an ICMP message, which is not authentic. Reading clears it.
  const int count = recvmmsg(socket_.get(), messages.headers.data(), batch_size, 0, nullptr);
  for (int index = 0; index < count; ++index) {
    datagrams[index].bytes = {storage[index].data(), messages.headers[index].msg_len};
    if (wildcard_family_ != AF_UNSPEC)
      messages.local_addresses[index].decode_address(wildcard_family_, datagrams[index].address);
  }
  if (count <= 0) return 0;
  receiver_(std::span(datagrams).first(count));
  return count;
}

}  // namespace subspace
