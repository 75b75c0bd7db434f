package modbus

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"os"
	"strconv"

	"halden.example/bracket/internal/model/inventory/source"
)

func recordName(id uint8) string { return strconv.Itoa(int(id)) }

// load returns a unit's account as the last process to have the line left it.
func (m *modbus) load(id uint8) account {
	var a account
	unlisted, found := m.record.Load(recordName(id), &a)
	if !found || a.Owed.Next == 0 {
		a = account{Marker: firstMarker(m.gateway.RTU)}
	}
	if a.oweUnknown(unlisted); !found {
		// A process that kept no record here may have ended in the middle of a read.
		a.Owed.Owe(shape{})
		for _, b := range m.listedFor(id) {
			a.Owed.Owe(shapeOf(b, m.gateway.RTU))
		}
	}
	return a
}

// resume begins a read. No record can be trusted with the last request before this process took the unit up:
// its machine may have crashed, or the unit may have been another machine's meanwhile.
func (m *modbus) resume(u *served) {
	stored := m.load(u.id)
	// A serial server may have given this connection copies of replies that another process has counted.
	m.spoilt = m.spoilt || m.gateway.RTU && u.differs(stored)
	if u.account = stored; u.heardAt.IsZero() {
		u.pace.gap = min(stored.Gap, longestGap)
	}
	if !u.resumed && u.endsDebts(0) {
		u.Owed.Owe(shape{})
	}
	u.resumed = true
}

func (m *modbus) save(u *unit) error {
	return m.record.Save(recordName(u.id), &u.account, u.Owed.Len())
}

// listedFor reads the first format of debts: one list of requests for a whole serial line.
func (m *modbus) listedFor(id uint8) (owed []block) {
	if m.record.Path(recordName(id)) == "" {
		return nil
	}
	var all []struct {
		Unit uint8
		PDU  [5]byte
	}
	text, _ := os.ReadFile(m.lock.Held.Path() + ".owed") // Most lines have none.
	if json.NewDecoder(bytes.NewReader(text)).Decode(&all) != nil {
		return nil
	}
	for _, o := range all {
		if o.Unit == id {
			owed = append(owed, block{source.Table(o.PDU[0]), source.Span{End: int(binary.BigEndian.Uint16(o.PDU[3:]))}})
		}
	}
	return owed
}
