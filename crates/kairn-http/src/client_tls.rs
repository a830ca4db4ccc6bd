//! How a client of a node's HTTP server authenticates that server.

use std::sync::Arc;

use anyhow::Context;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_name,
    },
    pki_types::{CertificateDer, ServerName, UnixTime, pem::PemObject},
    server::ParsedCertificate,
};

/// What the certificates of a PEM file mean to a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CertificateTrust {
    /// The file is the server's `certificate_file`. Only its first certificate is accepted, under any
    /// host name, because its own names are for other machines.
    Pinned,
    /// The server's certificate is one of the file or is issued by one, and has the URL's host name.
    Roots,
}

pub fn create_client_tls_config(
    pem: &[u8],
    trust: CertificateTrust,
) -> anyhow::Result<ClientConfig> {
    let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    let mut roots = RootCertStore::empty();
    certificates.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let chain_verifier =
        WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone())
            .build()
            .context("the certificate file has no certificate")?;
    Ok(ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(FileVerifier {
            certificates,
            trust,
            chain_verifier,
        }))
        .with_no_client_auth())
}

#[derive(Debug)]
struct FileVerifier {
    certificates: Vec<CertificateDer<'static>>,
    trust: CertificateTrust,
    chain_verifier: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for FileVerifier {
    fn verify_server_cert(
        &self,
        end_entity: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.trust == CertificateTrust::Pinned {
            let cause = "the server's certificate is not that of certificate_file; if the file was \
                         renewed, restart the node or use --url";
            let is_pinned = self.certificates.first() == Some(end_entity);
            return is_pinned
                .then(ServerCertVerified::assertion)
                .ok_or(Error::General(cause.into()));
        }
        let verifier = &self.chain_verifier;
        match verifier.verify_server_cert(
            end_entity,
            intermediates,
            server_name,
            ocsp_response,
            now,
        ) {
            // A listed certificate needs no issuer, and may be an authority's, as `openssl req -x509`
            // makes it. The validity period is checked before either.
            Err(Error::InvalidCertificate(
                CertificateError::UnknownIssuer | CertificateError::Other(_),
            )) if self.certificates.iter().any(|listed| listed == end_entity) => {
                verify_server_name(&ParsedCertificate::try_from(end_entity)?, server_name)?;
                Ok(ServerCertVerified::assertion())
            }
            result => result,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chain_verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chain_verifier.supported_verify_schemes()
    }
}
