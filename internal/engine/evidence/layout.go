package evidence

import (
	"encoding/binary"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// Layout is the part of an inventory that a store rests on: all but the labels and the marks of service.
type Layout struct {
	// ID is the same on every server.
	ID uint64
	// StreamingCost is the field cost per second of sending every sample, and StreamBytes the bytes.
	StreamingCost, StreamBytes float64
	digests                    []uint64
	// requestOf and lags are nil unless some sensor is live.
	requestOf []*DeviceRequest
	lags      []lag
}

// LayoutOf takes time in proportion to the inventory's size.
func LayoutOf(inv *inventory.Inventory) *Layout {
	l, whole := &Layout{StreamBytes: inv.StreamBytes(), digests: make([]uint64, len(inv.Stations))}, xxhash.New()
	var specs, rest []byte
	for n, station := range inv.Stations {
		specs, rest = specs[:0], append(rest[:0], station.Name...)
		for i := station.First; i < station.End; i++ {
			sensor := inv.At(i)
			specs = appendDigested(specs, sensor.Spec())
			rest = binary.AppendVarint(binary.BigEndian.AppendUint64(rest, math.Float64bits(sensor.Cost)), int64(sensor.Latency))
			l.StreamingCost += sensor.StreamingCost()
		}
		l.groupLive(inv, station)
		specs = binary.AppendUvarint(specs, inv.Rosters()[station.Name])
		l.digests[n] = max(xxhash.Sum64(specs), 1) // A station with no sensors has zero.
		_, _ = whole.Write(binary.BigEndian.AppendUint64(rest, l.digests[n]))
	}
	l.ID = whole.Sum64()
	return l
}

// appendDigested must give the same bytes in every release, or servers would reject each other's stations during an upgrade.
// So it does not use the Spec's own encoding, which grows. Append a new field only where it is not zero.
func appendDigested(to []byte, s wire.Spec) []byte {
	to = msgp.AppendString(msgp.AppendString(to, s.ID), s.Unit)
	to = msgp.AppendFloat64(msgp.AppendFloat64(to, s.Min), s.Max)
	to = msgp.AppendFloat64(msgp.AppendDuration(to, s.Period), s.MaxRate)
	to = msgp.AppendUint8(msgp.AppendString(to, s.Source), uint8(s.Kind))
	if s.Assume != "" {
		to = msgp.AppendString(append(to, 0), s.Assume) // No id begins so.
	}
	return to
}

// SensorList is a station's sensors, as it is told them.
func (s *Store) SensorList(station int32) *wire.SensorList {
	sensorList := &wire.SensorList{Digest: s.stations[station].WantedDigest, Roster: s.Inventory.Rosters()[s.Inventory.Stations[station].Name]}
	for i := s.Inventory.Stations[station].First; i < s.Inventory.Stations[station].End; i++ {
		sensorList.Sensors = append(sensorList.Sensors, s.Inventory.At(i).Spec())
	}
	return sensorList
}
