#include "net/openssl.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include "common/check.h"

namespace subspace {
namespace {

BioPointer make_input_bio(std::string_view bytes) {
  return BioPointer(
      BIO_new_mem_buf(bytes.empty() ? "" : bytes.data(), static_cast<int>(bytes.size())));
}

// OpenSSL's default would prompt on the terminal.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

}  // namespace

Status take_openssl_error(absl::StatusCode code, std::string_view context) {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return {code, fmt::format("{}: {}", context, reason == nullptr ? "unknown error" : reason)};
}

StatusOr<std::vector<CertificatePointer>> parse_certificates(std::string_view pem,
                                                             std::string_view parameter) {
  const BioPointer input = make_input_bio(pem);
  std::vector<CertificatePointer> certificates;
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr)) {
    certificates.emplace_back(certificate);
  }
  if (certificates.empty() || ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return take_openssl_error(absl::StatusCode::kInvalidArgument,
                              fmt::format("cannot read the {} as PEM", parameter));
  }
  ERR_clear_error();
  return certificates;
}

StatusOr<KeyPointer> parse_private_key(std::string_view pem) {
  KeyPointer key(
      PEM_read_bio_PrivateKey(make_input_bio(pem).get(), nullptr, refuse_password, nullptr));
  if (key != nullptr) return key;
  return take_openssl_error(absl::StatusCode::kInvalidArgument,
                            "cannot read the private key as unencrypted PEM");
}

std::string write_pem(const std::function<int(BIO*)>& write) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  SUBSPACE_CHECK(write(output.get()) == 1);
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(output.get(), &data));
  return {data, size};
}

}  // namespace subspace
