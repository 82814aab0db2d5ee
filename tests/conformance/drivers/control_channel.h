#pragma once

#ifdef _WIN32
#include <winsock2.h>
#else
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <unistd.h>
#endif

#include <array>
#include <cstdlib>
#include <sstream>
#include <string>
#include <string_view>
#include <vector>

#include <fmt/core.h>

// What the two drivers in C++ share. docs/conformance.md defines the lines.

namespace subspace {

// A blocking TCP connection to a numeric IPv4 address.
class Socket {
 public:
  Socket(const std::string& host, int port) : descriptor_(socket(AF_INET, SOCK_STREAM, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
    address.sin_addr.s_addr = inet_addr(host.c_str());
    const int one = 1;
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, reinterpret_cast<const char*>(&one), 4);
    is_connected_ = connect(descriptor_, reinterpret_cast<sockaddr*>(&address), 16) == 0;
  }
  Socket(const Socket&) = delete;
#ifdef _WIN32
  ~Socket() { closesocket(descriptor_); }
#else
  ~Socket() { close(descriptor_); }
#endif

  bool is_connected() const { return is_connected_; }
  int get_descriptor() const { return descriptor_; }

  // A failure shows in receive_bytes().
  void send_bytes(std::string_view bytes) const {
#ifdef _WIN32
    send(descriptor_, bytes.data(), static_cast<int>(bytes.size()), 0);
#else
    send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
#endif
  }

  // Empty at the end of the stream. Valid until the next call on any socket.
  std::string_view receive_bytes() const {
    static std::array<char, 65'536> buffer;
    const auto size = recv(descriptor_, buffer.data(), buffer.size(), 0);
    return {buffer.data(), size > 0 ? static_cast<size_t>(size) : 0};
  }

 private:
  int descriptor_;
  bool is_connected_;
};

// Returns those of `descriptors` that can be read.
inline fd_set wait_for_input(const std::vector<int>& descriptors, int timeout_ms) {
  fd_set ready;
  FD_ZERO(&ready);
  for (const int descriptor : descriptors) FD_SET(descriptor, &ready);
  timeval timeout{timeout_ms / 1000, timeout_ms % 1000 * 1000};
  select(FD_SETSIZE, &ready, nullptr, nullptr, &timeout);
  return ready;
}

inline std::string encode_hex(std::string_view bytes) {
  std::string word = "x";
  for (const uint8_t byte : bytes) {
    word += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
  }
  return word;
}

inline std::string decode_hex(const std::string& word) {
  std::string bytes;
  for (size_t index = 1; index < word.size(); index += 2) {
    bytes.push_back(static_cast<char>(std::stoi(word.substr(index, 2), nullptr, 16)));
  }
  return bytes;
}

class ControlChannel {
 public:
  explicit ControlChannel(int port) : socket_("127.0.0.1", port) {}

  int get_descriptor() const { return socket_.get_descriptor(); }

  // The words of each line that has arrived. Exits once the suite has disconnected.
  std::vector<std::vector<std::string>> receive_commands() {
    fd_set ready = wait_for_input({get_descriptor()}, 0);
    if (!FD_ISSET(get_descriptor(), &ready)) return {};
    const std::string_view bytes = socket_.receive_bytes();
    if (bytes.empty()) std::_Exit(0);
    input_ += bytes;
    std::vector<std::vector<std::string>> commands;
    for (size_t end; (end = input_.find('\n')) != input_.npos; input_.erase(0, end + 1)) {
      std::istringstream line(input_.substr(0, end));
      commands.emplace_back();
      for (std::string word; line >> word;) commands.back().push_back(word);
    }
    return commands;
  }

  void send_answer(std::string_view tag, std::string_view words) const {
    socket_.send_bytes(fmt::format("{} {}\n", tag, words));
  }
  void send_event(std::string_view name, std::string_view bytes = {}) const {
    socket_.send_bytes(fmt::format("event {} {}\n", name, encode_hex(bytes)));
  }

 private:
  Socket socket_;
  std::string input_;
};

}  // namespace subspace
