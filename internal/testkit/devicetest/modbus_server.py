"""Units 1 and 2, each with 300 addresses in each table. It never answers for another unit.

Its argument is its framing, "tcp" or "rtu".
It prints its address, then takes one order a line and confirms each:

    set UNIT TABLE ADDRESS TYPE ORDER VALUE
    set-bit UNIT TABLE ADDRESS VALUE
    delay SECONDS
    hang-up
"""

import asyncio
import logging
import sys
import time
from typing import Any

from pymodbus.constants import Endian
from pymodbus.datastore import (
    ModbusSequentialDataBlock,
    ModbusServerContext,
    ModbusSlaveContext,
)
from pymodbus.payload import BinaryPayloadBuilder
from pymodbus.server.async_io import ModbusTcpServer
from pymodbus.transaction import ModbusRtuFramer, ModbusSocketFramer

FUNCTION_CODES = {"coil": 1, "discrete": 2, "holding": 3, "input": 4}


class Unit(ModbusSlaveContext):
    delay = 0.0

    def getValues(self, *args: Any, **kwargs: Any) -> Any:
        if Unit.delay:
            time.sleep(Unit.delay)
        return super().getValues(*args, **kwargs)


def new_unit():
    return Unit(
        co=ModbusSequentialDataBlock(0, [0] * 300),
        di=ModbusSequentialDataBlock(0, [0] * 300),
        hr=ModbusSequentialDataBlock(0, [0] * 300),
        ir=ModbusSequentialDataBlock(0, [0] * 300),
        zero_mode=True,
    )


def encode(kind, order, text):
    builder = BinaryPayloadBuilder(
        byteorder=Endian.Little if order in ("badc", "dcba") else Endian.Big,
        wordorder=Endian.Little if order in ("cdab", "dcba") else Endian.Big,
    )
    family, bits = kind[:-2], kind[-2:]
    add = getattr(builder, f"add_{bits}bit_{family}")
    add(float(text) if family == "float" else int(text))
    return builder.to_registers()


async def main():
    logging.disable(logging.ERROR)
    units = {1: new_unit(), 2: new_unit()}
    server = ModbusTcpServer(
        ModbusServerContext(slaves=units, single=False),
        framer=ModbusRtuFramer if sys.argv[1] == "rtu" else ModbusSocketFramer,
        address=("127.0.0.1", 0),
        ignore_missing_slaves=True,
    )
    serving = asyncio.create_task(server.serve_forever())
    await server.serving
    print(f"127.0.0.1:{server.server.sockets[0].getsockname()[1]}")
    while line := await asyncio.to_thread(sys.stdin.readline):
        match line.split():
            case ["set", unit, table, address, kind, order, value]:
                registers = encode(kind, order, value)
                code = FUNCTION_CODES[table]
                units[int(unit)].setValues(code, int(address), registers)
            case ["set-bit", unit, table, address, value]:
                code = FUNCTION_CODES[table]
                units[int(unit)].setValues(code, int(address), [int(value)])
            case ["delay", seconds]:
                Unit.delay = float(seconds)
            case ["hang-up"]:
                for connection in list(server.active_connections.values()):
                    connection.transport.close()
            case _:
                raise ValueError(line)
        print("done")
    serving.cancel()


asyncio.run(main())
