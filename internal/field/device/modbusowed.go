package device

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"time"
)

// No reply can show how many more a unit owes an earlier process. So the holder of a serial line's lock keeps its backlog
// in a file beside it, and the next one goes on from there.

// owed is a debt in that file.
type owed struct {
	Unit          uint8
	PDU           [5]byte
	SentAt, DueBy time.Time
	Working       bool
}

func (m *modbus) owedPath() string { return m.lock.held.Path() + ".owed" }

// record comes before each request leaves. It fails if the line is no longer this process's to use.
func (m *modbus) record() error {
	if m.lock == nil || !m.lock.held.Locked() {
		return nil
	}
	if m.lock.lost() {
		return errLineInUse
	}
	var all []owed
	for _, d := range m.backlog.debts {
		if !d.strangers() {
			all = append(all, owed{d.request.unit, [5]byte(d.request.pdu), d.sentAt, d.dueBy, d.working})
		}
	}
	// One write, with no truncation, leaves a whole list whenever the process ends.
	file, err := os.OpenFile(m.owedPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		err = errors.Join(json.NewEncoder(file).Encode(all), file.Close())
	}
	if err != nil && !m.recordFailed {
		slog.Warn("the next process on this serial line may take this one's replies for its own; mend --device-dir", "cause", err)
	}
	if m.recordFailed = err != nil; m.lock.lost() {
		return errLineInUse
	}
	return nil
}

// inherit is for a line that another process, or an earlier run of this one, may just have used.
func (m *modbus) inherit() {
	m.backlog.suspectAll()
	if m.lock == nil {
		return
	}
	var all []owed
	text, _ := os.ReadFile(m.owedPath()) // There is none before the line's first use.
	if json.NewDecoder(bytes.NewReader(text)).Decode(&all) != nil {
		return
	}
	m.backlog.debts = nil
	for _, o := range all {
		d := debt{request: frame{unit: o.Unit, pdu: o.PDU[:]}, sentAt: o.SentAt, dueBy: o.DueBy, working: o.Working}
		if now := time.Now(); d.sentAt.After(now) || d.dueBy.Sub(now) > 2*m.backlog.wait { // The clock was set back.
			d.sentAt, d.dueBy = now, time.Time{}
		}
		m.backlog.debts = append(m.backlog.debts, d)
	}
	m.backlog.pathWasClear(m.connectedAt)
}
