"""Serves the variables ns=2;s=NAME, to anonymous sessions and to user "reader" with password "sesame".

Its arguments say whether sessions are encrypted ("true" or "false"), and where to keep its key.
It prints its address and its certificate's SHA-256, then takes one order a line and answers each:

    set NAME VARIANT_TYPE JSON_VALUE STATUS_CODE [SECONDS_OLD]
    rename-namespace URI
    standing STATE|null SERVICE_LEVEL|null
    take-over-after NAME (which then becomes 99)
    max-nodes COUNT published|hidden
    refuse-every-other-read
    spoil PREFIX undecodable|faulty|silent|slow|undecodable-then-slow
    undated-replies
    grant MILLISECONDS
    end-sessions
    send-chain
    sessions
"""

import asyncio
import gc
import hashlib
import json
import logging
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, ClassVar

from asyncua import Server, ua
from asyncua.common.utils import ServiceError
from asyncua.crypto.cert_gen import setup_self_signed_certificate
from asyncua.server import internal_server
from asyncua.server.internal_session import InternalSession
from asyncua.server.uaprocessor import UaProcessor
from asyncua.server.user_managers import User, UserRole
from cryptography.x509.oid import ExtendedKeyUsageOID

MAX_NODES_PER_READ = (
    ua.ObjectIds.Server_ServerCapabilities_OperationLimits_MaxNodesPerRead
)


class Users:
    def get_user(self, iserver, username=None, password=None, certificate=None):
        if username is None or (username, password) == ("reader", "sesame"):
            return User(role=UserRole.User)
        return None


class Session(InternalSession):
    """Counts sessions, and refuses reads, which asyncua does not."""

    created = closed = ended = number = 0
    grant = 3_600_000
    max_nodes = 1000
    refusing = False
    reads = 0
    spoilt = ("none", "")
    stands_by_until = ""
    standing: ClassVar[dict[ua.NodeId, ua.DataValue]] = {}

    async def create_session(self, *args: Any, **kwargs: Any) -> Any:
        Session.created += 1
        self.number = Session.created
        result = await super().create_session(*args, **kwargs)
        result.RevisedSessionTimeout = min(result.RevisedSessionTimeout, Session.grant)
        return result

    async def close_session(self, delete_subs: bool = True) -> None:
        # A lost connection also comes here, but only a client's request is counted.
        Session.closed += sys._getframe(1).f_code.co_name == "_process_message"
        await super().close_session(delete_subs)

    async def read(self, params: Any) -> Any:
        self.reads += 1
        if 0 < self.number <= Session.ended:
            raise ServiceError(ua.StatusCodes.BadSessionIdInvalid)
        if Session.refusing and self.reads % 2:
            raise ServiceError(ua.StatusCodes.BadResourceUnavailable)
        if len(params.NodesToRead) > Session.max_nodes:
            raise ServiceError(ua.StatusCodes.BadTooManyOperations)
        prefix, how = Session.spoilt
        if any(str(n.NodeId.Identifier).startswith(prefix) for n in params.NodesToRead):
            await asyncio.sleep({"silent": 60, "slow": 2}.get(how, 0))
            Session.spoilt = (prefix, how.removeprefix("undecodable-then-"))
            if how == "faulty":
                raise ServiceError(ua.StatusCodes.BadNoCommunication)
            if how != "slow":
                raise ServiceError(ua.StatusCodes.BadEncodingLimitsExceeded)
        values = await super().read(params)
        values = [
            Session.standing.get(n.NodeId, value)
            for n, value in zip(params.NodesToRead, values, strict=True)
        ]
        if any(n.NodeId.Identifier == self.stands_by_until for n in params.NodesToRead):
            Session.stands_by_until = ""
            Session.standing.clear()
            await self.iserver.write_attribute_value(
                params.NodesToRead[-1].NodeId, ua.DataValue(ua.Variant(99.0))
            )
        return values


def declare(number: int, value: str, kind: ua.VariantType) -> None:
    variant = ua.Variant() if value == "null" else ua.Variant(int(value), kind)
    Session.standing[ua.NodeId(number)] = ua.DataValue(variant)


def undate_replies() -> None:
    send = UaProcessor.send_response

    def send_undated(
        self: Any, handle: Any, header: Any, reply: Any, *more: Any
    ) -> Any:
        reply.ResponseHeader.Timestamp = datetime(1601, 1, 1, tzinfo=UTC)
        return send(self, handle, header, reply, *more)

    UaProcessor.send_response = send_undated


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
    internal_server.InternalSession = Session
    server = Server(user_manager=Users())
    # Collections would take a third of the start, and find nothing in the standard nodes.
    gc.disable()
    await server.init()
    gc.freeze()
    gc.enable()
    server.set_endpoint("opc.tcp://127.0.0.1:0")
    server.set_security_policy([ua.SecurityPolicyType.NoSecurity])
    encrypted = sys.argv[1] == "true"
    fingerprint = await encrypt(server, Path(sys.argv[2])) if encrypted else ""
    namespace = await server.register_namespace("urn:bracket:test")
    variables = {}
    async with server:
        print(f"127.0.0.1:{server.bserver.port} {fingerprint}")
        while line := await asyncio.to_thread(sys.stdin.readline):
            answer = "done"
            match line.split():
                case ["set", name, kind, value, status, *age]:
                    variant = ua.Variant(json.loads(value), ua.VariantType[kind])
                    if name not in variables:
                        variables[name] = await server.nodes.objects.add_variable(
                            ua.NodeId(name, namespace), name, variant
                        )
                    at = datetime.now(UTC) - timedelta(seconds=sum(map(int, age)))
                    data = ua.DataValue(
                        variant, ua.StatusCode(int(status)), ServerTimestamp=at
                    )
                    await server.write_attribute_value(variables[name].nodeid, data)
                case ["rename-namespace", uri]:
                    uris = await server.get_namespace_array()
                    uris[namespace] = uri
                    await server.nodes.namespace_array.write_value(uris)
                case ["standing", state, level]:
                    ids, types = ua.ObjectIds, ua.VariantType
                    declare(ids.Server_ServerStatus_State, state, types.Int32)
                    declare(ids.Server_ServiceLevel, level, types.Byte)
                case ["take-over-after", name]:
                    Session.stands_by_until = name
                case ["max-nodes", count, how]:
                    Session.max_nodes = int(count)
                    published = int(count) if how == "published" else 0
                    await server.get_node(MAX_NODES_PER_READ).write_value(
                        published, ua.VariantType.UInt32
                    )
                case ["refuse-every-other-read"]:
                    Session.refusing = True
                case ["spoil", name, how]:
                    Session.spoilt = (name, how)
                case ["undated-replies"]:
                    undate_replies()
                case ["grant", milliseconds]:
                    Session.grant = float(milliseconds)
                case ["end-sessions"]:
                    Session.ended = Session.created
                case ["send-chain"]:
                    for endpoint in server.iserver.endpoints:
                        endpoint.ServerCertificate *= 2
                case ["sessions"]:
                    answer = f"{Session.created} created, {Session.closed} closed"
                case _:
                    raise ValueError(line)
            print(answer)


asyncio.run(main())
