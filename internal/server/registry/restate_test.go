package registry

import (
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// No proposer has seen the others' amendments, and servers change versions at different frames.
func TestAmendmentsThatCrossAtLevel1WeakenNoStretch(t *testing.T) {
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\na,load,0,100\n"))))
	key, random := breach.KeyOf(site.Sensor("a")), rand.New(rand.NewPCG(1, 0))
	for range 300 {
		r, seed := testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { t.Error(err) })), &Change{}
		testtool.Must(t, seed.SetSite(r.State().Site, site))
		r.Apply(testtool.MustGet(seed.Encode()))
		var seen []*breach.Stretch
		for range 2 {
			var batch [][]byte
			for range 1 + random.IntN(3) {
				s := &breach.Stretch{Low: 150, High: 150, At: breach.Place{Station: "s", Inventory: random.Uint64N(3), Frame: random.Uint64N(5)}}
				seen, batch = append(seen, s), append(batch, EncodeAmendment(&breach.Amendment{Breaches: []breach.Breach{{Key: key, Stretch: s}}}))
			}
			for _, entry := range r.Restate(batch) {
				r.Apply(entry)
			}
			for _, s := range seen {
				if kept := r.State().Breaches.Find(key).Stretch; !kept.Outlasts(s) {
					t.Fatalf("a late end could remove %+v, and with it %+v", kept, s)
				}
			}
		}
	}
}
