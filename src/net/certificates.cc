#include "net/certificates.h"

#include <algorithm>
#include <optional>
#include <vector>

#include <fmt/core.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "common/check.h"
#include "net/address.h"
#include "net/openssl.h"

namespace subspace {
namespace {

constexpr int kBackdatedDays = 7;
constexpr int kValidDays = 3650;

struct Extension {
  int nid;
  std::string value;
};

struct Signer {
  X509* certificate = nullptr;
  EVP_PKEY* key = nullptr;
};

bool set_subject(X509* certificate, std::string_view common_name, EVP_PKEY* key) {
  uint64_t serial = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
         X509_set_version(certificate, X509_VERSION_3) &&
         X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr) &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(common_name.data()),
                                    static_cast<int>(common_name.size()), -1, 0) &&
         X509_set_pubkey(certificate, key);
}

bool sign_certificate(X509* certificate, std::span<const Extension> extensions, Signer signer) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate, certificate, nullptr, nullptr, 0);
  const auto add_extension = [&](const Extension& extension) {
    const std::unique_ptr<X509_EXTENSION, OpenSslDeleter<X509_EXTENSION_free>> encoded(
        X509V3_EXT_conf_nid(nullptr, &context, extension.nid, extension.value.c_str()));
    return encoded != nullptr && X509_add_ext(certificate, encoded.get(), -1);
  };
  return X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate)) &&
         std::ranges::all_of(extensions, add_extension) &&
         X509_sign(certificate, signer.key, EVP_sha256()) > 0;
}

// Without an `authority` the certificate is self-signed.
StatusOr<CertifiedKey> generate_certified_key(std::string_view common_name,
                                              std::vector<Extension> extensions,
                                              std::optional<Signer> authority) {
  extensions.push_back({NID_subject_key_identifier, "hash"});
  const KeyPointer key(EVP_EC_gen("P-256"));
  const CertificatePointer certificate(X509_new());
  if (key == nullptr || !set_subject(certificate.get(), common_name, key.get()) ||
      !sign_certificate(certificate.get(), extensions,
                        authority.value_or(Signer{certificate.get(), key.get()}))) {
    return take_openssl_error(
        absl::StatusCode::kInvalidArgument,
        fmt::format("cannot generate a certificate for common_name \"{}\"", common_name));
  }
  return CertifiedKey{
      write_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); }),
      write_pem([&](BIO* output) {
        return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
      })};
}

StatusOr<std::string> format_alternative_names(std::span<const std::string> hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    if (!is_ip_address(host) && !is_host_name(host.substr(host.starts_with("*.") ? 2 : 0))) {
      return absl::InvalidArgumentError(
          fmt::format("host \"{}\" is neither a host name nor an IP address", host));
    }
    if (!names.empty()) names += ',';
    names += (is_ip_address(host) ? "IP:" : "DNS:") + host;
  }
  return names;
}

}  // namespace

StatusOr<CertifiedKey> generate_certificate_authority(std::string_view common_name) {
  return generate_certified_key(common_name,
                                {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                 {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                                std::nullopt);
}

StatusOr<CertifiedKey> issue_certificate(const CertifiedKey& authority,
                                         std::string_view common_name,
                                         std::span<const std::string> hosts) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto chain,
                            parse_certificates(authority.certificate_pem, "CA certificate"));
  SUBSPACE_ASSIGN_OR_RETURN(const KeyPointer key, parse_private_key(authority.private_key_pem));
  if (X509_check_private_key(chain.front().get(), key.get()) != 1) {
    return take_openssl_error(absl::StatusCode::kInvalidArgument,
                              "the CA's private key does not match its certificate");
  }
  SUBSPACE_ASSIGN_OR_RETURN(const std::string names, format_alternative_names(hosts));
  std::vector<Extension> extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                                       {NID_key_usage, "critical,digitalSignature"},
                                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                                       {NID_authority_key_identifier, "keyid"}};
  if (!names.empty()) extensions.push_back({NID_subject_alt_name, names});
  return generate_certified_key(common_name, std::move(extensions),
                                Signer{chain.front().get(), key.get()});
}

}  // namespace subspace
