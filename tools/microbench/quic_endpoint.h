#pragma once

#include <chrono>
#include <cstring>
#include <span>

#include <gnutls/crypto.h>
#include <ngtcp2/ngtcp2_crypto.h>
#include <ngtcp2/ngtcp2_crypto_gnutls.h>

#include "common/check.h"
#include "net/socket.h"

namespace subspace {

struct QuicPacket {
  // A short header is one byte and the destination connection id, which is the client's index.
  uint64_t get_client_index() const {
    uint64_t index = 0;
    std::memcpy(&index, &bytes[1], sizeof(index));
    return index;
  }

  size_t size = 0;
  std::array<uint8_t, 1500> bytes;
};

// One side of an ngtcp2 connection, with AES-128-GCM after a TLS 1.3 handshake on a shared key.
// No timer runs and nothing is paced, so its cost is a lower bound.
class QuicEndpoint {
 public:
  // With the client's `initial_packet`, this is the server.
  QuicEndpoint(uint64_t client_index, const SocketAddress& local, const SocketAddress& remote,
               const QuicPacket* initial_packet) {
    const bool is_server = initial_packet != nullptr;
    ngtcp2_path_storage_init(&path_, local.get_pointer(), local.size, remote.get_pointer(),
                             remote.size, nullptr);
    ngtcp2_cid id;
    ngtcp2_cid_init(&id, reinterpret_cast<const uint8_t*>(&client_index), sizeof(client_index));
    ngtcp2_settings settings;
    ngtcp2_settings_default(&settings);
    settings.initial_ts = get_time();
    settings.cc_algo = NGTCP2_CC_ALGO_RENO;
    settings.no_pmtud = 1;
    // The caller delays acknowledgements, by not asking for a packet.
    settings.ack_thresh = 1;
    ngtcp2_transport_params parameters;
    ngtcp2_transport_params_default(&parameters);
    parameters.initial_max_streams_uni = 1;
    parameters.initial_max_data = parameters.initial_max_stream_data_uni = uint64_t{1} << 40;
    parameters.max_datagram_frame_size = 1200;
    parameters.max_ack_delay = 16 * NGTCP2_SECONDS;
    const ngtcp2_callbacks callbacks = make_callbacks();
    if (is_server) {
      parameters.original_dcid = id;
      SUBSPACE_CHECK(ngtcp2_conn_server_new(&connection_, &id, &id, &path_.path,
                                            NGTCP2_PROTO_VER_V1, &callbacks, &settings, &parameters,
                                            nullptr, this) == 0);
    } else {
      SUBSPACE_CHECK(ngtcp2_conn_client_new(&connection_, &id, &id, &path_.path,
                                            NGTCP2_PROTO_VER_V1, &callbacks, &settings, &parameters,
                                            nullptr, this) == 0);
    }
    start_tls_session(is_server);
    if (is_server) read_packet(*initial_packet, get_time());
  }

  QuicEndpoint(const QuicEndpoint&) = delete;
  QuicEndpoint& operator=(const QuicEndpoint&) = delete;
  ~QuicEndpoint() {
    ngtcp2_conn_del(connection_);
    gnutls_deinit(session_);
  }

  static ngtcp2_tstamp get_time() {
    return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  }

  void open_stream() {
    SUBSPACE_CHECK(ngtcp2_conn_get_handshake_completed(connection_) != 0);
    SUBSPACE_CHECK(ngtcp2_conn_open_uni_stream(connection_, &stream_id_, nullptr) == 0);
  }

  void read_packet(const QuicPacket& packet, ngtcp2_tstamp time) {
    SUBSPACE_CHECK(ngtcp2_conn_read_pkt(connection_, &path_.path, nullptr, packet.bytes.data(),
                                        packet.size, time) == 0);
  }

  // Returns false if no handshake data or acknowledgement is pending.
  bool write_control_packet(QuicPacket& packet) {
    const ngtcp2_ssize size = ngtcp2_conn_write_pkt(
        connection_, nullptr, nullptr, packet.bytes.data(), packet.bytes.size(), get_time());
    SUBSPACE_CHECK(size >= 0);
    packet.size = size;
    return size > 0;
  }

  // The content of a stream frame must stay valid until it is acknowledged.
  void write_frame(std::span<char> content, bool is_reliable, ngtcp2_tstamp time,
                   QuicPacket& packet) {
    const ngtcp2_vec data{reinterpret_cast<uint8_t*>(content.data()), content.size()};
    const ngtcp2_ssize size =
        is_reliable
            ? ngtcp2_conn_writev_stream(connection_, nullptr, nullptr, packet.bytes.data(),
                                        packet.bytes.size(), nullptr, 0, stream_id_, &data, 1, time)
            : ngtcp2_conn_writev_datagram(connection_, nullptr, nullptr, packet.bytes.data(),
                                          packet.bytes.size(), nullptr, 0, 0, &data, 1, time);
    SUBSPACE_CHECK(size > std::ssize(content));
    packet.size = size;
  }

  size_t get_received_frame_count() const { return received_frame_count_; }

 private:
  static constexpr unsigned kKeyBytes = 32;

  static int count_frame(void* endpoint) {
    ++static_cast<QuicEndpoint*>(endpoint)->received_frame_count_;
    return 0;
  }

  static ngtcp2_callbacks make_callbacks() {
    return {.client_initial = ngtcp2_crypto_client_initial_cb,
            .recv_client_initial = ngtcp2_crypto_recv_client_initial_cb,
            .recv_crypto_data = ngtcp2_crypto_recv_crypto_data_cb,
            .encrypt = ngtcp2_crypto_encrypt_cb,
            .decrypt = ngtcp2_crypto_decrypt_cb,
            .hp_mask = ngtcp2_crypto_hp_mask_cb,
            .recv_stream_data = [](ngtcp2_conn*, uint32_t, int64_t, uint64_t, const uint8_t*,
                                   size_t, void* endpoint, void*) { return count_frame(endpoint); },
            .recv_retry = ngtcp2_crypto_recv_retry_cb,
            .rand = [](uint8_t* bytes, size_t size,
                       const ngtcp2_rand_ctx*) { gnutls_rnd(GNUTLS_RND_NONCE, bytes, size); },
            .get_new_connection_id =
                [](ngtcp2_conn*, ngtcp2_cid* id, uint8_t* token, size_t size, void*) {
                  id->datalen = size;
                  gnutls_rnd(GNUTLS_RND_NONCE, id->data, size);
                  return gnutls_rnd(GNUTLS_RND_NONCE, token, NGTCP2_STATELESS_RESET_TOKENLEN);
                },
            .update_key = ngtcp2_crypto_update_key_cb,
            .delete_crypto_aead_ctx = ngtcp2_crypto_delete_crypto_aead_ctx_cb,
            .delete_crypto_cipher_ctx = ngtcp2_crypto_delete_crypto_cipher_ctx_cb,
            .recv_datagram = [](ngtcp2_conn*, uint32_t, const uint8_t*, size_t,
                                void* endpoint) { return count_frame(endpoint); },
            .get_path_challenge_data = ngtcp2_crypto_get_path_challenge_data_cb,
            .version_negotiation = ngtcp2_crypto_version_negotiation_cb};
  }

  static int find_shared_key(gnutls_session_t, const char*, gnutls_datum_t* key) {
    *key = {static_cast<uint8_t*>(gnutls_calloc(1, kKeyBytes)), kKeyBytes};
    return 0;
  }

  struct Credentials {
    Credentials() {
      std::array<uint8_t, kKeyBytes> bytes{};
      const gnutls_datum_t key{bytes.data(), kKeyBytes};
      gnutls_psk_allocate_client_credentials(&client);
      gnutls_psk_set_client_credentials(client, "player", &key, GNUTLS_PSK_KEY_RAW);
      gnutls_psk_allocate_server_credentials(&server);
      gnutls_psk_set_server_credentials_function(server, find_shared_key);
    }

    gnutls_psk_client_credentials_t client = nullptr;
    gnutls_psk_server_credentials_t server = nullptr;
  };

  void start_tls_session(bool is_server) {
    static const Credentials kCredentials;
    gnutls_init(&session_, is_server ? GNUTLS_SERVER : GNUTLS_CLIENT);
    SUBSPACE_CHECK(gnutls_priority_set_direct(session_,
                                              "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:"
                                              "+AES-128-GCM:+ECDHE-PSK:%DISABLE_TLS13_COMPAT_MODE",
                                              nullptr) == 0);
    if (is_server) {
      ngtcp2_crypto_gnutls_configure_server_session(session_);
      gnutls_credentials_set(session_, GNUTLS_CRD_PSK, kCredentials.server);
    } else {
      ngtcp2_crypto_gnutls_configure_client_session(session_);
      gnutls_credentials_set(session_, GNUTLS_CRD_PSK, kCredentials.client);
    }
    reference_ = {[](ngtcp2_crypto_conn_ref* reference) {
                    return static_cast<ngtcp2_conn*>(reference->user_data);
                  },
                  connection_};
    gnutls_session_set_ptr(session_, &reference_);
    ngtcp2_conn_set_tls_native_handle(connection_, session_);
  }

  ngtcp2_conn* connection_ = nullptr;
  int64_t stream_id_ = -1;
  size_t received_frame_count_ = 0;
  ngtcp2_path_storage path_{};
  gnutls_session_t session_ = nullptr;
  ngtcp2_crypto_conn_ref reference_{};
};

}  // namespace subspace
