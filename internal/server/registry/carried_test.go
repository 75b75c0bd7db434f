package registry

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// Level 1 must drop it, as the older servers do. The nodes then log it again.
func TestBreachThatCrossesAnEditOfItsSourceIsKeptFromLevel2(t *testing.T) {
	const meter, edited = "modbus://gw/holding/1?type=int16", "modbus://gw/holding/1?type=int16&masters=one"
	amendment := EncodeAmendment(&breach.Amendment{Breaches: []breach.Breach{{Key: breach.Key{ID: "a", Source: meter}, Stretch: &breach.Stretch{Low: 597, High: 597}}}})
	for _, level := range []uint32{1, wire.Level2} {
		for _, breachFirst := range []bool{true, false} {
			r := testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { t.Error(err) }))
			prepare := func(source string) []byte {
				next := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max,source\na,load,0,100," + source + "\n"))))
				change := &Change{Base: r.State().Revision, Level: level}
				testtool.Must(t, change.SetSite(r.State().Site, next))
				r.State().KeepFormerLimits(change, next)
				return testtool.MustGet(change.Encode())
			}
			r.Apply(prepare(meter))
			first, second := prepare(edited), amendment
			if breachFirst {
				first, second = second, first
			}
			r.Apply(first)
			r.Apply(second)
			ledger := r.State().Breaches
			if kept := ledger.Find(breach.Key{ID: "a", Source: edited}).Stretch != nil; kept != (level >= wire.Level2) || len(ledger.Breaches) > 1 {
				t.Errorf("at level %d, with the breach first: %v, the log has %+v", level, breachFirst, ledger)
			}
			r.Restore(r.Snapshot())
			known := r.State().KnownBreaches()
			if len(known.Breaches) != 1 || known.Breaches[0].Source != edited {
				t.Errorf("at level %d, with the breach first: %v, a server that restarts knows %+v", level, breachFirst, known)
			}
			if r.Apply(EncodeAmendment(&breach.Amendment{Breaches: known.Breaches})); len(r.State().stranded) > 0 {
				t.Errorf("the log has it again, and %+v is still kept aside", r.State().stranded)
			}
		}
	}
}
