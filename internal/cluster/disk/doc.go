// Package disk is one server's copy of the registry's log: what it holds, how that is laid out in a file, and how it
// outlasts crashes, damage and a lack of room. File is the real one, and Memory stands in for it in simulations.
//
// # The file
//
// The log is one bbolt file, log.db. Its keys are 8-byte big-endian numbers, and every value ends in a CRC-32C. It has three buckets.
//
//   - header holds a JSON object under the key 0.
//   - snapshot holds pieces of up to 1 MiB, by offset. The whole is a byte for its kind, a line of JSON with the identity, position,
//     members and history, and then the state. A partition's inventory is compressed with zstd if it has 1,000 sensors or more.
//   - entries holds Raft entries in protobuf, by index. A change of over 256 KiB takes several entries.
//
// The header has these fields:
//
//   - format, server: The file's format, which is 5, and the number of the server that owns it.
//   - promised: The ballot below which this server accepts no group.
//   - snapshot_bytes, entries: The length of the snapshot, and a CRC of the entries' terms.
//   - commit: bbolt's number for the transaction that wrote the header. It shows when a damaged page has led to an earlier header.
//   - barred: Whether the server has been removed or superseded.
//   - reached, reached_term: The last entry that it acknowledged while its disk was full.
package disk
