#include "net/aead.h"

#include <algorithm>

#include <openssl/evp.h>
#ifdef __x86_64__
// Its old names, such as SHA1, are macros that collide with OpenSSL's.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

#include "common/check.h"
#include "common/prefetch.h"
#include "net/openssl.h"

namespace subspace {
namespace {

class OpenSslAead final : public Aead {
 public:
  explicit OpenSslAead(const EVP_CIPHER* cipher) : context_(EVP_CIPHER_CTX_new()) {
    SUBSPACE_CHECK(EVP_EncryptInit_ex2(context_.get(), cipher, nullptr, nullptr, nullptr) == 1);
  }

  Tag seal_message(const Message& message) override {
    transform_input(message, true);
    Tag tag;
    int size = 0;
    SUBSPACE_CHECK(EVP_EncryptFinal_ex(context_.get(), tag.data(), &size) == 1);
    exchange_tag(EVP_CTRL_AEAD_GET_TAG, tag);
    return tag;
  }

  bool open_message(const Message& message, Tag tag) override {
    transform_input(message, false);
    exchange_tag(EVP_CTRL_AEAD_SET_TAG, tag);
    int size = 0;
    return EVP_DecryptFinal_ex(context_.get(), tag.data(), &size) == 1;
  }

 private:
  void transform_input(const Message& message, bool is_sealing) {
    SUBSPACE_CHECK(EVP_CipherInit_ex2(context_.get(), nullptr, message.key, message.nonce.data(),
                                      is_sealing, nullptr) == 1);
    update_cipher(message.associated_data, nullptr);
    update_cipher(message.input, message.output);
  }

  void update_cipher(std::span<const uint8_t> input, uint8_t* output) {
    int size = static_cast<int>(input.size());
    SUBSPACE_CHECK(EVP_CipherUpdate(context_.get(), output, &size, input.data(), size) == 1);
  }

  void exchange_tag(int operation, Tag& tag) {
    SUBSPACE_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), operation, sizeof(tag), tag.data()) == 1);
  }

  const std::unique_ptr<EVP_CIPHER_CTX, OpenSslDeleter<EVP_CIPHER_CTX_free>> context_;
};

#ifdef __x86_64__
// Takes a third of OpenSSL's time for a record of a few hundred bytes.
class IpsecMbAes128Gcm final : public Aead {
 public:
  static bool is_supported() {
    return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
  }

  std::unique_ptr<KeySchedule> expand_key(const uint8_t* key) const override {
    static_assert(sizeof(gcm_key_data) <= sizeof(KeySchedule));
    auto schedule = std::make_unique<KeySchedule>();
    manager_.gcm128_pre(key, reinterpret_cast<gcm_key_data*>(schedule.get()));
    return schedule;
  }

  Tag seal_message(const Message& message) override {
    return transform_input(message, manager_.gcm128_enc);
  }

  bool open_message(const Message& message, Tag tag) override {
    const Tag expected_tag = transform_input(message, manager_.gcm128_dec);
    return CRYPTO_memcmp(tag.data(), expected_tag.data(), tag.size()) == 0;
  }

 private:
  // Only its table of functions is used, so threads can share it.
  static const IMB_MGR& get_manager() {
    static const IMB_MGR* const kManager = [] {
      IMB_MGR* manager = alloc_mb_mgr(0);
      SUBSPACE_CHECK(manager != nullptr);
      init_mb_mgr_auto(manager, nullptr);
      SUBSPACE_CHECK(imb_get_errno(manager) == 0);
      return manager;
    }();
    return *kManager;
  }

  Tag transform_input(const Message& message, aes_gcm_enc_dec_t transform) {
    const auto* key = reinterpret_cast<const gcm_key_data*>(message.schedule);
    if (key == nullptr) {
      manager_.gcm128_pre(message.key, &expanded_key_);
      key = &expanded_key_;
    }
    Tag tag;
    transform(key, &context_, message.output, message.input.data(), message.input.size(),
              message.nonce.data(), message.associated_data.data(), message.associated_data.size(),
              tag.data(), tag.size());
    return tag;
  }

  // The library's header declares this alignment only if the macro LINUX is defined.
  alignas(64) gcm_key_data expanded_key_{};
  gcm_context_data context_{};
  const IMB_MGR& manager_ = get_manager();
};
#endif

}  // namespace

// The round keys come first. With AVX-512, the powers of the hash key come last, and a message
// reads one for each of its blocks, from the end.
void KeySchedule::prefetch_for_message(size_t message_bytes) const {
  constexpr size_t kRoundKeyBytes = 176;
  prefetch_bytes(bytes.data(), kRoundKeyBytes);
  const size_t hash_key_bytes = std::min(message_bytes + 32, bytes.size() - kRoundKeyBytes);
  prefetch_bytes(bytes.data() + bytes.size() - hash_key_bytes, hash_key_bytes);
}

std::unique_ptr<Aead> make_aead(const EVP_CIPHER* cipher) {
#ifdef __x86_64__
  if (EVP_CIPHER_get_nid(cipher) == NID_aes_128_gcm && IpsecMbAes128Gcm::is_supported()) {
    return std::make_unique<IpsecMbAes128Gcm>();
  }
#endif
  return std::make_unique<OpenSslAead>(cipher);
}

}  // namespace subspace
