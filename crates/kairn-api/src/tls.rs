//! Mutual TLS 1.3 in which a party's identity is its Ed25519 key.
//!
//! A certificate is only the container of that key: its name, dates and issuer mean nothing. What
//! authenticates a party is its signature of the handshake, which is verified against the key.

use std::sync::Arc;

use kairn_protocol::{PublicKey, SecretKey};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, ServerConfig, SignatureScheme,
    client::{
        Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        ParsedCertificate,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, SingleCertAndKey},
    version::TLS13,
};

use crate::channel::WrongServerKey;

/// The DER encoding of an Ed25519 `SubjectPublicKeyInfo`, up to the key (RFC 8410).
const ED25519_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const HTTP2_PROTOCOL: &[u8] = b"h2";

/// A self-signed certificate with its private key.
pub(crate) struct Credentials {
    provider: Arc<CryptoProvider>,
    certificate: Arc<SingleCertAndKey>,
}

impl Credentials {
    pub fn new(key: &SecretKey) -> Self {
        Self::from_parts(create_certificate(key), key)
    }

    fn from_parts(certificate: CertificateDer<'static>, key: &SecretKey) -> Self {
        let signing_key = aws_lc_rs::sign::any_eddsa_type(&key.to_pkcs8_der().into())
            .expect("a SecretKey is an Ed25519 key");
        let certificate = Arc::new(CertifiedKey::new(vec![certificate], signing_key).into());
        Self { provider: Arc::new(aws_lc_rs::default_provider()), certificate }
    }

    pub fn create_client_config(&self, server_key: PublicKey) -> Arc<ClientConfig> {
        let verifier = KeyVerifier { provider: self.provider.clone(), expected: Some(server_key) };
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_client_cert_resolver(self.certificate.clone());
        config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
        config.enable_sni = false;
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    /// Any client that proves a key may connect. The service decides what that key may do.
    pub fn create_server_config(&self) -> Arc<ServerConfig> {
        let verifier = KeyVerifier { provider: self.provider.clone(), expected: None };
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(Arc::new(verifier))
            .with_cert_resolver(self.certificate.clone());
        config.alpn_protocols = vec![HTTP2_PROTOCOL.to_vec()];
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }
}

fn create_certificate(key: &SecretKey) -> CertificateDer<'static> {
    let der = PrivatePkcs8KeyDer::from(key.to_pkcs8_der());
    rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&der, &rcgen::PKCS_ED25519)
        .and_then(|pair| rcgen::CertificateParams::new(["kairn".to_owned()])?.self_signed(&pair))
        .expect("an Ed25519 key can sign a certificate")
        .into()
}

pub(crate) fn extract_public_key(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(ED25519_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(CertificateError::BadEncoding.into())
}

/// Returns the key mismatch that made a client's handshake fail with `error`, if any.
pub(crate) fn find_wrong_server_key(error: &std::io::Error) -> Option<WrongServerKey> {
    match error.get_ref()?.downcast_ref()? {
        Error::InvalidCertificate(CertificateError::Other(cause)) => {
            cause.0.downcast_ref().copied()
        }
        _ => None,
    }
}

#[derive(Debug)]
struct KeyVerifier {
    provider: Arc<CryptoProvider>,
    expected: Option<PublicKey>,
}

impl KeyVerifier {
    fn check_key(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let actual = extract_public_key(certificate)?;
        match self.expected {
            Some(expected) if expected != actual => {
                let cause = OtherError(Arc::new(WrongServerKey { expected, actual }));
                Err(CertificateError::Other(cause).into())
            }
            _ => Ok(()),
        }
    }
}

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(certificate).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(certificate).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// Returns whether both sides complete a handshake in which the client expects key 1.
    async fn run_handshake(client: Credentials, server: Credentials) -> bool {
        let (client_pipe, server_pipe) = tokio::io::duplex(1 << 16);
        let client_config = client.create_client_config(create_key(1).public_key());
        let connector = tokio_rustls::TlsConnector::from(client_config);
        let acceptor = tokio_rustls::TlsAcceptor::from(server.create_server_config());
        let (client, server) = tokio::join!(
            connector.connect("kairn".try_into().unwrap(), client_pipe),
            acceptor.accept(server_pipe)
        );
        client.is_ok() && server.is_ok()
    }

    #[tokio::test]
    async fn a_certificate_without_its_private_key_authenticates_neither_side() {
        let create_genuine = |seed| Credentials::new(&create_key(seed));
        let create_mismatched =
            |seed| Credentials::from_parts(create_certificate(&create_key(seed)), &create_key(9));
        assert!(run_handshake(create_genuine(2), create_genuine(1)).await);
        assert!(!run_handshake(create_mismatched(2), create_genuine(1)).await);
        assert!(!run_handshake(create_genuine(2), create_mismatched(1)).await);
    }
}
