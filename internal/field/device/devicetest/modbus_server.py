"""Units 1 and 2, each with 300 holding and 300 input registers. It never answers for another unit.

It prints its address, then takes one order a line and confirms each:

    set UNIT TABLE ADDRESS TYPE ORDER VALUE
    hang-up
"""

import asyncio
import logging
import sys

from pymodbus.constants import Endian
from pymodbus.datastore import (
    ModbusSequentialDataBlock,
    ModbusServerContext,
    ModbusSlaveContext,
)
from pymodbus.payload import BinaryPayloadBuilder
from pymodbus.server.async_io import ModbusTcpServer

FUNCTION_CODES = {"holding": 3, "input": 4}


def new_unit():
    return ModbusSlaveContext(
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
            case ["hang-up"]:
                for connection in list(server.active_connections.values()):
                    connection.transport.close()
            case _:
                raise ValueError(line)
        print("done")
    serving.cancel()


asyncio.run(main())
