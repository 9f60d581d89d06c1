//! TLS 1.3 with raw Ed25519 public keys (RFC 7250), pinned to the node identities of the membership.

use std::sync::Arc;

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tallyhouse_primitives::{Identity, SigningKey};

/// The DER encodings of Ed25519 keys up to the 32 key bytes (RFC 8410, sections 4 and 7).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(super) fn parse_identity(public_key: &CertificateDer<'_>) -> Option<Identity> {
    let key_bytes = public_key.strip_prefix(PUBLIC_KEY_PREFIX)?;
    key_bytes.try_into().ok().map(Identity)
}

pub(super) fn convert_key(key: &SigningKey) -> Arc<CertifiedKey> {
    let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, &key.to_seed()].concat());
    let signer = aws_lc_rs::sign::any_eddsa_type(&private_key);
    let signer = signer.expect("every seed is an Ed25519 key");
    let public_key = [PUBLIC_KEY_PREFIX, &key.identity().0].concat();
    Arc::new(CertifiedKey::new(vec![public_key.into()], signer))
}

/// Accepts only the server `expected` if it is set, and authenticates as `key`.
pub(super) fn build_client_config(
    expected: Option<Identity>,
    key: Arc<CertifiedKey>,
) -> ClientConfig {
    let verifier = KeyVerifier::new(expected);
    let mut config = ClientConfig::builder_with_provider(verifier.provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("aws-lc supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key)));
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.resumption = Resumption::disabled();
    config
}

/// Accepts any client that proves possession of the key that it presents.
pub(super) fn build_server_config(key: &SigningKey) -> ServerConfig {
    let verifier = KeyVerifier::new(None);
    let resolver = AlwaysResolvesServerRawPublicKeys::new(convert_key(key));
    let mut config = ServerConfig::builder_with_provider(verifier.provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("aws-lc supports TLS 1.3")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(resolver));
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.send_tls13_tickets = 0;
    config
}

#[derive(Debug)]
struct KeyVerifier {
    /// `None` accepts every Ed25519 key.
    expected: Option<Identity>,
    provider: Arc<CryptoProvider>,
}

impl KeyVerifier {
    fn new(expected: Option<Identity>) -> Arc<Self> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        Arc::new(Self { expected, provider })
    }

    fn check_key(&self, public_key: &CertificateDer<'_>) -> Result<(), Error> {
        let actual = parse_identity(public_key).ok_or(CertificateError::BadEncoding)?;
        match self.expected {
            Some(expected) if expected != actual => Err(Error::General(format!(
                "the server's key is {actual}, expected {expected} from the genesis file or a later membership"
            ))),
            _ => Ok(()),
        }
    }
}

/// The methods that rustls declares identically in its two verifier traits.
macro_rules! impl_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not supported".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            public_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            let public_key = public_key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &public_key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    fn verify_server_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(public_key)?;
        Ok(ServerCertVerified::assertion())
    }

    impl_signature_verification!();
}

impl ClientCertVerifier for KeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        public_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(public_key)?;
        Ok(ClientCertVerified::assertion())
    }

    impl_signature_verification!();
}
