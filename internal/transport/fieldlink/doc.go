// Package fieldlink carries wire.Up and wire.Down between field processes and servers, over TCP or mutual TLS.
//
// Each side sends a preamble, and then messages in the form of wire.Codec, with now and then a notice such as a Witness.
// Messages may be lost before they are encoded, but never afterwards, and never reordered.
//
// # Encoding
//
// Each side first sends BRKF, a byte for the version, and a preamble. The preamble has its range of levels, and a partition, which is
// always 0. A server's may have the time. If the ranges do not overlap or the partitions differ, both sides log that and close the link.
//
// Every message is then a varint length, followed by at most 64 MiB. An empty message says that the next one is a notice, such as a
// witness. A message that cannot be read closes the link, but a reader skips what a later release has added.
//
// Each direction of a link remembers what it has carried, and sends only what differs:
//
//   - A station's name, a count's threshold, or what a min needs, is sent once and then goes by a number.
//   - Flags and small differences take a few bits. The next frame number and an unchanged order take nothing.
//   - Clocks are sent as differences, in units of 0.1 ms. A server widens its bounds to allow for that rounding.
//   - A contact is coded exactly, against its sensor's last one. A reading in a row is a Rice code of its change.
//
// wire.Codec has one function for each layout, which both writes and reads it, so that the two cannot disagree.
package fieldlink
