"""Serves the variables ns=2;s=NAME, to anonymous sessions and to user "reader" with password "sesame".

Its arguments say whether sessions are encrypted ("true" or "false"), and where to keep its key.
It prints its address and its certificate's SHA-256, then takes one order a line and confirms each:

    set NAME VARIANT_TYPE JSON_VALUE STATUS_CODE
    rename-namespace URI
"""

import asyncio
import hashlib
import json
import logging
import sys
from pathlib import Path

from asyncua import Server, ua
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.server.user_managers import User, UserRole
from cryptography.x509.oid import ExtendedKeyUsageOID


class Users:
    def get_user(self, iserver, username=None, password=None, certificate=None):
        if username is None or (username, password) == ("reader", "sesame"):
            return User(role=UserRole.User)
        return None


async def encrypt(server, folder):
    key, certificate = folder / "key.pem", folder / "certificate.der"
    await setup_self_signed_certificate(
        key,
        certificate,
        server.get_application_uri(),
        "localhost",
        [ExtendedKeyUsageOID.SERVER_AUTH],
        {},
    )
    await server.load_certificate(certificate)
    await server.load_private_key(key)
    server.set_security_policy([ua.SecurityPolicyType.Basic256Sha256_SignAndEncrypt])
    return hashlib.sha256(certificate.read_bytes()).hexdigest()


async def main():
    logging.disable(logging.ERROR)
    server = Server(user_manager=Users())
    await server.init()
    server.set_endpoint("opc.tcp://127.0.0.1:0")
    server.set_security_policy([ua.SecurityPolicyType.NoSecurity])
    encrypted = sys.argv[1] == "true"
    fingerprint = await encrypt(server, Path(sys.argv[2])) if encrypted else ""
    namespace = await server.register_namespace("urn:bracket:test")
    variables = {}
    async with server:
        print(f"127.0.0.1:{server.bserver.port} {fingerprint}")
        while line := await asyncio.to_thread(sys.stdin.readline):
            if line.startswith("rename-namespace"):
                uris = await server.get_namespace_array()
                uris[namespace] = line.split()[1]
                await server.nodes.namespace_array.write_value(uris)
                print("done")
                continue
            _, name, kind, value, status = line.split()
            variant = ua.Variant(json.loads(value), ua.VariantType[kind])
            if name not in variables:
                variables[name] = await server.nodes.objects.add_variable(
                    ua.NodeId(name, namespace), name, variant
                )
            data = ua.DataValue(variant, ua.StatusCode(int(status, 0)))
            await server.write_attribute_value(variables[name].nodeid, data)
            print("done")


asyncio.run(main())
