// Seals records with AES-128-GCM under keys that are not in the cache, in prefetched batches of 16.
// The argument is the record's size.

#include <array>
#include <cstdint>
#include <random>
#include <vector>

#include <benchmark/benchmark.h>
#include <nettle/gcm.h>
#include <openssl/evp.h>
#include <sodium.h>
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr std::array<uint8_t, 32> kKey{1};
constexpr std::array<uint8_t, 16> kNonce{2};
constexpr std::array<uint8_t, 5> kHeader{3};

EVP_CIPHER_CTX* const kContext = [] {
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex2(context, EVP_aes_128_gcm(), nullptr, nullptr, nullptr);
  return context;
}();

IMB_MGR* const kManager = [] {
  IMB_MGR* manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  return manager;
}();

struct OpenSslRekeyed {
  void seal(uint8_t* body, int size) {
    int count = 0;
    EVP_CipherInit_ex2(kContext, nullptr, key.data(), kNonce.data(), 1, nullptr);
    EVP_CipherUpdate(kContext, nullptr, &count, kHeader.data(), kHeader.size());
    EVP_EncryptUpdate(kContext, body, &count, body, size);
    EVP_EncryptFinal_ex(kContext, body + size, &count);
    EVP_CIPHER_CTX_ctrl(kContext, EVP_CTRL_AEAD_GET_TAG, 16, body + size);
  }
  std::array<uint8_t, 32> key = kKey;
};

struct Nettle {
  Nettle() { gcm_aes128_set_key(&context, kKey.data()); }
  void seal(uint8_t* body, int size) {
    gcm_aes128_set_iv(&context, 12, kNonce.data());
    gcm_aes128_update(&context, kHeader.size(), kHeader.data());
    gcm_aes128_encrypt(&context, size, body, body);
    gcm_aes128_digest(&context, 16, body + size);
  }
  gcm_aes128_ctx context;
};

// It has AES-256 only.
struct Sodium {
  Sodium() { crypto_aead_aes256gcm_beforenm(&context, kKey.data()); }
  void seal(uint8_t* body, int size) {
    crypto_aead_aes256gcm_encrypt_afternm(body, nullptr, body, size, kHeader.data(), kHeader.size(),
                                          nullptr, kNonce.data(), &context);
  }
  crypto_aead_aes256gcm_state context;
};

struct IpsecMb {
  IpsecMb() { IMB_AES128_GCM_PRE(kManager, kKey.data(), &key); }
  void seal(uint8_t* body, int size) {
    gcm_context_data context;
    IMB_AES128_GCM_ENC(kManager, &key, &context, body, body, size, kNonce.data(), kHeader.data(),
                       kHeader.size(), body + size, 16);
  }
  gcm_key_data key;
};

template <typename Cipher>
struct Rekeyed {
  void seal(uint8_t* body, int size) {
    benchmark::DoNotOptimize(key[0] + 1);
    Cipher().seal(body, size);
  }
  std::array<uint8_t, 32> key = kKey;
};

template <typename Cipher>
void seal_records(benchmark::State& state) {
  std::vector<Cipher> ciphers((size_t{128} << 20) / sizeof(Cipher));
  std::vector<uint8_t> record(state.range() + 16);
  std::minstd_rand random;
  std::array<Cipher*, 16> batch{};
  while (state.KeepRunningBatch(batch.size())) {
    for (Cipher*& cipher : batch) prefetch_object(cipher = &ciphers[random() % ciphers.size()]);
    for (Cipher* cipher : batch) cipher->seal(record.data(), static_cast<int>(state.range()));
  }
}

BENCHMARK(seal_records<OpenSslRekeyed>)->Arg(100)->Arg(400)->Arg(8000);
BENCHMARK(seal_records<Nettle>)->Arg(100)->Arg(400)->Arg(8000);
BENCHMARK(seal_records<Rekeyed<Nettle>>)->Arg(100)->Arg(400)->Arg(8000);
BENCHMARK(seal_records<Sodium>)->Arg(100)->Arg(400)->Arg(8000);
BENCHMARK(seal_records<IpsecMb>)->Arg(100)->Arg(400)->Arg(8000);
BENCHMARK(seal_records<Rekeyed<IpsecMb>>)->Arg(100)->Arg(400)->Arg(8000);

}  // namespace
}  // namespace subspace
