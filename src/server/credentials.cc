#include "server/credentials.h"

#include <algorithm>

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include "auth/provider_keys.h"
#include "config/text_file.h"
#include "net/openssl.h"

namespace subspace {
namespace {

struct EndpointUpdate {
  std::string table_name;
  const EndpointConfig& config;
  std::shared_ptr<TlsContext>& current;
  TlsOptions options;
  std::shared_ptr<TlsContext> created;
};

Status prepare_update(EndpointUpdate& update, const std::string& groups) {
  const EndpointConfig& config = update.config;
  TlsOptions& options = update.options;
  options.groups = groups;
  options.is_mutual = !config.ca_file.empty();
  SUBSPACE_ASSIGN_OR_RETURN(options.identity.certificate_pem,
                            read_text_file(config.certificate_file));
  SUBSPACE_ASSIGN_OR_RETURN(options.identity.private_key_pem,
                            read_text_file(config.private_key_file));
  if (options.is_mutual) {
    SUBSPACE_ASSIGN_OR_RETURN(options.trusted_certificates_pem, read_text_file(config.ca_file));
  }
  const auto created = TlsContext::create(options);
  update.created = created.value_or(nullptr);
  return add_file_name(config.certificate_file, created.status());
}

bool is_in_validity_period(const CertificatePointer& certificate) {
  return X509_cmp_current_time(X509_get0_notBefore(certificate.get())) < 0 &&
         X509_cmp_current_time(X509_get0_notAfter(certificate.get())) > 0;
}

// A CA file needs only one usable certificate, but a chain needs all.
Status check_validity_period(const std::string& key, const std::string& pem) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto certificates, parse_certificates(pem, key));
  const size_t valid_count = std::ranges::count_if(certificates, is_in_validity_period);
  if (valid_count >= (key.ends_with("ca_file") ? 1 : certificates.size())) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} holds a certificate that has expired, or is not valid yet", key));
}

// `pem` has been parsed before.
int64_t get_expiry_time(const std::string& key, const std::string& pem) {
  std::vector<int64_t> times;
  const auto certificates = parse_certificates(pem, key);
  for (const CertificatePointer& certificate : certificates.value()) {
    std::tm time{};
    ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &time);
    times.push_back(::timegm(&time));
  }
  return key.ends_with("ca_file") ? std::ranges::max(times) : std::ranges::min(times);
}

// Verifies the node's own certificate as a peer with the same CA file does, at each end of a link.
Status check_peer_certificate(const TlsContext& tls, bool checks_time) {
  const std::shared_ptr<SSL_CTX> context = tls.get_native_context();
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context.get(), static_cast<void*>(&intermediates));
  for (const int purpose : {X509_PURPOSE_SSL_CLIENT, X509_PURPOSE_SSL_SERVER}) {
    const std::unique_ptr<X509_STORE_CTX, OpenSslDeleter<X509_STORE_CTX_free>> verifier(
        X509_STORE_CTX_new());
    if (verifier == nullptr ||
        X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context.get()),
                            SSL_CTX_get0_certificate(context.get()), intermediates) != 1 ||
        X509_STORE_CTX_set_purpose(verifier.get(), purpose) != 1) {
      return take_openssl_error(absl::StatusCode::kInternal, "cannot verify peer.certificate_file");
    }
    if (!checks_time) X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_NO_CHECK_TIME);
    if (X509_verify_cert(verifier.get()) == 1) continue;
    ERR_clear_error();
    return absl::InvalidArgumentError(
        fmt::format("peer.certificate_file is not valid under peer.ca_file: {}",
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get()))));
  }
  return absl::OkStatus();
}

std::map<std::string, std::string> collect_pems(std::span<const EndpointUpdate> updates,
                                                const S3Config& object_store) {
  std::map<std::string, std::string> pems{{"object_store.ca_file", object_store.ca_pem}};
  for (const EndpointUpdate& update : updates) {
    pems[update.table_name + ".certificate_file"] = update.options.identity.certificate_pem;
    pems[update.table_name + ".ca_file"] = update.options.trusted_certificates_pem;
  }
  std::erase_if(pems, [](const auto& entry) { return entry.second.empty(); });
  return pems;
}

StatusOr<std::vector<TokenKey>> read_token_keys(const std::vector<std::filesystem::path>& files) {
  std::vector<TokenKey> keys;
  for (const std::filesystem::path& file : files) {
    SUBSPACE_ASSIGN_OR_RETURN(TokenKey key, read_token_key(file));
    keys.push_back(std::move(key));
  }
  return keys;
}

StatusOr<TokenVerifier> load_token_verifier(const NodeConfig& config) {
  SUBSPACE_ASSIGN_OR_RETURN(auto keys, read_token_keys(config.token_key_files));
  SUBSPACE_ASSIGN_OR_RETURN(auto operator_keys, read_token_keys(config.operator_key_files));
  // The account service holds the players' secret too, so only a development node shares it.
  if (operator_keys.empty() && config.is_local()) {
    std::ranges::copy_if(keys, std::back_inserter(operator_keys),
                         [](const TokenKey& key) { return key.get_signing_key().is_secret(); });
  }
  if (operator_keys.empty()) {
    log_warning("no operator token is valid on this node: tokens.operator_key_files is not set");
  }
  return TokenVerifier{std::move(keys), config.token_audience, std::move(operator_keys),
                       config.token_issuer, config.operator_token_issuer};
}

}  // namespace

StatusOr<TokenKey> read_token_key(const std::filesystem::path& file) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::string text, read_text_file(file));
  StatusOr<TokenKey> key = TokenKey::parse(text);
  SUBSPACE_RETURN_IF_ERROR(add_file_name(file, key.status()));
  return key;
}

Status Credentials::load_files(const NodeConfig& config) {
  SUBSPACE_ASSIGN_OR_RETURN(TokenVerifier new_tokens, load_token_verifier(config));
  const bool is_reload = is_loaded;
  new_tokens.provider_keys = tokens.provider_keys;
  if (!is_reload && !config.jwks_url.empty())
    new_tokens.provider_keys = std::make_shared<ProviderKeys>();
  if (is_reload && config.jwks_url != jwks_url) {
    return absl::FailedPreconditionError("changing tokens.jwks_url requires a restart");
  }
  S3Config new_object_store;
  if (config.object_store) {
    SUBSPACE_ASSIGN_OR_RETURN(new_object_store, load_s3_files(*config.object_store));
  }
  if (is_reload && new_object_store.url != object_store.url) {
    return absl::FailedPreconditionError("changing object_store.url requires a restart");
  }
  EndpointUpdate updates[] = {{"client", config.client, client_tls},
                              {"peer", config.peer, peer_tls},
                              {"admin", config.admin, admin_tls}};
  for (EndpointUpdate& update : updates) {
    if (is_reload && update.config.has_tls() != (update.current != nullptr)) {
      return absl::FailedPreconditionError(fmt::format(
          "turning TLS on or off for {} requires a restart", update.config.listen_address));
    }
    if (update.config.has_tls())
      SUBSPACE_RETURN_IF_ERROR(prepare_update(update, config.tls_groups));
  }
  std::map<std::string, std::string> new_pems = collect_pems(updates, new_object_store);
  for (const auto& [key, pem] : new_pems) {
    Status status = check_validity_period(key, pem);
    if (status.ok()) continue;
    // One that is in use already must not prevent the revocation of a token key.
    if (is_reload && pem != pems_by_key[key]) return status;
    log_warning("{}", std::string(status.message()));
  }
  for (const EndpointUpdate& update : updates) {
    if (!update.options.is_mutual) continue;
    const bool has_changed =
        update.options.identity.certificate_pem != pems_by_key["peer.certificate_file"] ||
        update.options.trusted_certificates_pem != pems_by_key["peer.ca_file"];
    SUBSPACE_RETURN_IF_ERROR(check_peer_certificate(*update.created, is_reload && has_changed));
  }
  for (EndpointUpdate& update : updates) {
    if (update.current) {
      SUBSPACE_RETURN_IF_ERROR(update.current->reload(update.options));
    } else {
      update.current = update.created;
    }
  }
  pems_by_key = std::move(new_pems);
  expiry_times_by_key.clear();
  for (const auto& [key, pem] : pems_by_key) expiry_times_by_key[key] = get_expiry_time(key, pem);
  tokens = std::move(new_tokens);
  jwks_url = config.jwks_url;
  is_loaded = true;
  object_store = std::move(new_object_store);
  return absl::OkStatus();
}

}  // namespace subspace
