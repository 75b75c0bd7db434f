# Ordinary MQTT sources were refused with a false cause

The check of what people have met with real devices found three.

- `+0100` and `+01` were said to lack a zone, because only RFC 3339 was read. Both are now read.
- `json=16.7.0.value` was said to be missing, because a path was cut only at its first dot. Each dot is now tried.
- A node that stamps every metric with its start was told to set its clock. `bracket check` now says that its messages are new and its metrics old, and names `stamps=ignore`.

The tests are `TestFieldGivesOnlyItsOwnGoodValue` and `TestFrozenTimestampsAreNamed`. We know of no cost.
