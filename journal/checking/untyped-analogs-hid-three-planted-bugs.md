# Analogs with no type hid three planted bugs

After an analog with no type came to be read as a float and as an integer, three planted bugs of the DNP3 driver were no longer caught:
a read with no marker, a reply with any number, and a reply to another master.

The driver's guards were sound. But both tests of old replies used analogs with no type, and an old reply of integers no longer fits a request for floats.
So the bugs gave an unknown reading or a second request there, and no old value. Points with a type still depend on those guards alone.

Both tests now run with `type=int32` too, on the same seeds, and catch all three bugs again.
