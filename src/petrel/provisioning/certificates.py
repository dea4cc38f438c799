"""Certificate authorities and the certificates that they issue."""

import ipaddress
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from petrel.protocol.proxy_images import SignedIndex, sign_index
from petrel.protocol.signing_keys import SigningKey, endorse_key
from petrel.protocol.tasks import DEFAULT_TASK

AUTHORITY_VALIDITY_DAYS = 30 * 365
DEFAULT_VALIDITY_DAYS = 2 * 365
MAX_CLOCK_SKEW = timedelta(days=1)


@dataclass(frozen=True)
class CertifiedKey:
    """A certificate chain and its private key, both in PEM."""

    certificate: bytes
    private_key: bytes


class Authority:
    def __init__(self, certified_key: CertifiedKey) -> None:
        self.certified_key = certified_key
        self._certificate = x509.load_pem_x509_certificate(certified_key.certificate)
        private_key = serialization.load_pem_private_key(certified_key.private_key, None)
        if not isinstance(private_key, ec.EllipticCurvePrivateKey):
            raise ValueError("the authority's private key is not an elliptic-curve key")
        self._private_key = private_key

    @classmethod
    def create(cls, common_name: str) -> Self:
        private_key = ec.generate_private_key(ec.SECP256R1())
        certificate = (
            _start_certificate(common_name, private_key, AUTHORITY_VALIDITY_DAYS, is_authority=True)
            .issuer_name(_create_name(common_name))
            .sign(private_key, hashes.SHA256())
        )
        return cls(_encode_pem(certificate, private_key))

    def issue_certificate(
        self, common_name: str, hosts: Iterable[str], validity_days: int, *, is_client: bool
    ) -> CertifiedKey:
        """Issue a server certificate; with `is_client` it also authenticates a TLS client."""
        private_key = ec.generate_private_key(ec.SECP256R1())
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH]
        if is_client:
            purposes.append(ExtendedKeyUsageOID.CLIENT_AUTH)
        names = [_create_subject_name(host) for host in dict.fromkeys(hosts)]
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._private_key.public_key())
        certificate = (
            _start_certificate(common_name, private_key, validity_days, is_authority=False)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(issuer, critical=False)
            .sign(self._private_key, hashes.SHA256())
        )
        return _encode_pem(certificate, private_key)

    def endorse_key(
        self, first_round: int, public_key: str, task: str = DEFAULT_TASK
    ) -> SigningKey:
        return endorse_key(self._private_key, first_round, public_key, task)

    def sign_index(self, index: SignedIndex) -> SignedIndex:
        return sign_index(index, self._private_key)

    def renew_certificate(self, certificate_pem: bytes, validity_days: int) -> bytes | None:
        """Return the certificate with a new validity period, or None if another CA issued it.

        The key is unchanged, so replacing one file completes the renewal.
        """
        certificate = x509.load_pem_x509_certificate(certificate_pem)
        if certificate.issuer != self._certificate.subject:
            return None
        now = datetime.now(UTC)
        builder = x509.CertificateBuilder(
            issuer_name=certificate.issuer,
            subject_name=certificate.subject,
            public_key=certificate.public_key(),
            serial_number=x509.random_serial_number(),
        )
        builder = builder.not_valid_before(now - MAX_CLOCK_SKEW)
        builder = builder.not_valid_after(now + timedelta(days=validity_days))
        for extension in certificate.extensions:
            builder = builder.add_extension(extension.value, extension.critical)
        renewed = builder.sign(self._private_key, hashes.SHA256())
        return renewed.public_bytes(serialization.Encoding.PEM)


def _create_subject_name(host: str) -> x509.IPAddress | x509.DNSName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    common_name: str, key: ec.EllipticCurvePrivateKey, validity_days: int, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(_create_name(common_name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _encode_pem(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> CertifiedKey:
    pem = serialization.Encoding.PEM
    private_key = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return CertifiedKey(certificate.public_bytes(pem), private_key)
