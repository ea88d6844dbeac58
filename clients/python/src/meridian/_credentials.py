"""Reads the member's three PEM files."""

import re
import ssl
from base64 import b64decode
from codecs import BOM_UTF8
from dataclasses import dataclass
from os import PathLike
from pathlib import Path

import grpc

File = str | PathLike[str]
PEM_KEY = re.compile(rb"-----BEGIN [A-Z ]*PRIVATE KEY-----(.*?)-----END", re.S)
# The object identifiers of the kinds of key that a node accepts, and gRPC cannot sign with.
UNUSABLE_KEYS = {"Ed25519": bytes.fromhex("300506032b6570"), "P-521": bytes.fromhex("06052b81040023")}


@dataclass(frozen=True, slots=True)
class Credentials:
    ca: File
    cert: File
    key: File

    def load(self) -> grpc.ChannelCredentials:
        contents = [Path(file).read_bytes().removeprefix(BOM_UTF8) for file in (self.ca, self.key, self.cert)]
        # gRPC aborts the process if the key or the certificate is empty, as it is while being copied. For an
        # empty authority, it would trust the public ones.
        if not all(contents):
            raise OSError(f"one of {self.ca}, {self.cert} and {self.key} is empty")
        return grpc.ssl_channel_credentials(*contents)

    def check(self) -> None:
        """Raises `OSError` if the files cannot be used. gRPC would only report nodes that it cannot reach."""
        self.load()
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_cert_chain(self.cert, self.key, password="")
        except ssl.SSLError as error:
            raise OSError(
                f"{self.cert} and {self.key} must be a certificate and its key, "
                f"as PEM without a passphrase: {error}"
            ) from error
        der = b"".join(map(b64decode, PEM_KEY.findall(Path(self.key).read_bytes())))
        for kind, identifier in UNUSABLE_KEYS.items():
            if identifier in der:
                raise OSError(
                    f"gRPC cannot use the {kind} key in {self.key}; get a certificate for an EC or RSA key, "
                    "with the curve P-256 or P-384"
                )
