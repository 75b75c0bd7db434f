"""A pretend Modbus TCP meter, for trying the manual with no hardware.

    python3 practice_meter.py PORT

holding/0 is 231.5 as a float32, holding/2 is 1000 as a uint16, and holding/4 is 75.25 as a float32.
"""

import socketserver
import struct
import sys

REGISTERS = struct.pack(">fHHf", 231.5, 1000, 0, 75.25).ljust(200, b"\0")
READ_HOLDING, EXCEPTION = 3, 0x80
ILLEGAL_FUNCTION, ILLEGAL_ADDRESS = 1, 2


def reply_to(request):
    if request[0] != READ_HOLDING:
        return bytes([request[0] | EXCEPTION, ILLEGAL_FUNCTION])
    first, count = struct.unpack(">HH", request[1:5])
    data = REGISTERS[2 * first : 2 * (first + count)]
    if len(data) < 2 * count:
        return bytes([READ_HOLDING | EXCEPTION, ILLEGAL_ADDRESS])
    return bytes([READ_HOLDING, len(data)]) + data


class Meter(socketserver.StreamRequestHandler):
    def handle(self):
        while len(header := self.rfile.read(7)) == 7:
            transaction, _, length, unit = struct.unpack(">HHHB", header)
            reply = reply_to(self.rfile.read(length - 1))
            self.wfile.write(
                struct.pack(">HHHB", transaction, 0, len(reply) + 1, unit) + reply
            )


class Server(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True


Server(("127.0.0.1", int(sys.argv[1])), Meter).serve_forever()
