package registry

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestAlarmsMakeNoRevisionAndOutlastASnapshot(t *testing.T) {
	counted := []alarms.Alarm{{Question: "over", Group: "17", Transitions: 7, Query: 1}}
	s := testtool.MustGet(Read(func(r *Registry) error {
		r.Apply(EncodeAlarms(&alarms.Amendment{Counted: counted}))
		snapshot := r.Snapshot()
		r.Restore(nil)
		r.Restore(snapshot)
		return nil
	}))
	if s.Revision != 0 || !slices.Equal(s.Alarms, counted) {
		t.Errorf("revision %d has %+v", s.Revision, s.Alarms)
	}
}
