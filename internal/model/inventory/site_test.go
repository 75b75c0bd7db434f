package inventory_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// grid has five sensors to a station, and 35 to a substation.
func grid(size int) *inventory.Inventory {
	sensors, labels := make([]inventory.Sensor, size), map[string][]string{}
	for i := range sensors {
		sensors[i] = inventory.Defaults
		sensors[i].ID, sensors[i].Station, sensors[i].Quantity, sensors[i].Limits.Hi = fmt.Sprint("s", i), fmt.Sprint("st", i/5), "load", 10
		labels["substation"] = append(labels["substation"], fmt.Sprint(i/35))
	}
	return testtool.MustGet(inventory.New(sensors, labels))
}

func TestSplitKeepsSubstationsTogether(t *testing.T) {
	whole := inventory.SiteOf(grid(2000))
	if whole.Split(0) != whole || whole.Split(1001) != whole {
		t.Error("a site that fits was split")
	}
	site, partitionOf := whole.Split(250), map[string]int{}
	if all := site.Slices(); len(all) != 9 || all[0].Len() != 0 {
		t.Fatalf("%d partitions, and %d sensors are left in the first", len(all), all[0].Len())
	}
	for partition, v := range site.Slices()[1:] {
		if v.Len() < 210 || v.Len() > 290 {
			t.Errorf("a partition has %d sensors", v.Len())
		}
		for _, substation := range v.Column("substation").Values() {
			if _, seen := partitionOf[substation]; seen {
				t.Errorf("substation %s was cut", substation)
			}
			partitionOf[substation] = partition
		}
	}
	if tiny := whole.Split(1); len(tiny.Slices()) != inventory.MaxPartitions+1 {
		t.Errorf("the smallest size gave %d partitions", len(tiny.Slices()))
	}
}

func randomPatch(r *rand.Rand, v *inventory.Inventory) *inventory.Patch {
	columns := [][]string{{}, {"max"}, {"station"}, {"station", "max"}, {"quantity", "unit"}, {"out_of_service"}}[r.IntN(6)]
	p := &inventory.Patch{Fields: inventory.Fields[:1:1], Labels: map[string][]string{}}
	for _, name := range columns {
		p.Fields = append(p.Fields, inventory.FieldNamed(name))
	}
	label := fmt.Sprint("label", r.IntN(3))
	for _, i := range r.Perm(v.Len())[:1+r.IntN(4)] {
		s := v.List()[i]
		s.Limits.Hi, s.Station, s.OutOfService = float64(r.IntN(9)), fmt.Sprint("st", r.IntN(50)), []string{"", "stolen"}[r.IntN(2)]
		s.Quantity, s.Unit = []string{"heat", "Heat"}[r.IntN(2)], []string{"C", "F"}[r.IntN(2)]
		if p.Sensors = append(p.Sensors, s); len(columns) != 1 {
			p.Labels[label] = append(p.Labels[label], []string{"", "a", "b"}[r.IntN(3)])
		}
	}
	return p
}

func TestEditsOfASplitSiteMatchThoseOfOneInventory(t *testing.T) {
	refused := 0
	for seed := range uint64(40) {
		r, whole := rand.New(rand.NewPCG(seed, 0)), grid(100)
		site := inventory.SiteOf(whole).Split(10 + r.IntN(40))
		for range 30 {
			before := site
			switch r.IntN(8) {
			case 0:
				whole = grid(20 + r.IntN(200))
				site = testtool.MustGet(site.Replaced(whole))
			case 1:
				site = site.Split(10 + r.IntN(20))
			case 2:
				site = testtool.MustGet(site.Moved(map[string]uint64{whole.Stations[r.IntN(len(whole.Stations))].Name: r.Uint64N(12)}))
			default:
				p := randomPatch(r, whole)
				nextWhole, wantErr := whole.Patched(p)
				next, err := site.Patched(p)
				if (err == nil) != (wantErr == nil) {
					t.Fatalf("seed %d: %v, but for one inventory %v", seed, err, wantErr)
				}
				if err != nil {
					refused++
					continue
				}
				whole, site = nextWhole, next
			}
			checkSite(t, seed, site, whole)
			checkRosters(t, seed, before, site)
		}
	}
	if refused == 0 {
		t.Error("no patch broke a rule")
	}
}

func checkSite(t *testing.T, seed uint64, site *inventory.Site, whole *inventory.Inventory) {
	t.Helper()
	row := int32(0)
	for v, i := range site.Rows() {
		if partition, _ := site.PartitionOf(v.List()[i].Station); !whole.SameRow(row, v, i) || site.Slices()[partition] != v {
			t.Fatalf("seed %d: row %d is %+v, and should be %+v in partition %d", seed, row, v.List()[i], whole.List()[row], partition)
		}
		row++
	}
	if int(row) != whole.Len() || !whole.HasDigest(site.Digest()) {
		t.Fatalf("seed %d: %d of %d rows, or another digest", seed, row, whole.Len())
	}
}

func checkRosters(t *testing.T, seed uint64, before, after *inventory.Site) {
	t.Helper()
	describe := func(site *inventory.Site, station string) (roster uint64, text string) {
		partition, found := site.PartitionOf(station)
		if !found {
			return site.Rosters()[station], ""
		}
		v := site.Slices()[partition]
		for _, s := range slices.DeleteFunc(slices.Clone(v.List()), func(s inventory.Sensor) bool { return s.Station != station }) {
			text += fmt.Sprint(partition, s.ID)
		}
		return v.Rosters()[station], text
	}
	for n := range 50 {
		want, was := describe(before, fmt.Sprint("st", n))
		got, is := describe(after, fmt.Sprint("st", n))
		if is != was {
			want++
		}
		if got != want {
			t.Fatalf("seed %d: st%d went from %q to %q, and has roster %d, not %d", seed, n, was, is, got, want)
		}
	}
}

func TestEditSharesTheSlicesThatItLeavesAlone(t *testing.T) {
	whole := grid(200)
	site := inventory.SiteOf(whole).Split(50)
	row := *site.Sensor("s199")
	row.Limits.Hi++
	patch := &inventory.Patch{Fields: inventory.Fields, Sensors: []inventory.Sensor{row}}
	for _, next := range []*inventory.Site{
		testtool.MustGet(site.Patched(patch)), testtool.MustGet(site.WithOutOfService("s199", "stolen")),
		testtool.MustGet(site.Replaced(testtool.MustGet(whole.Patched(patch)))), testtool.MustGet(site.Replaced(grid(210))),
	} {
		for partition := range uint64(5) {
			if next.Shares(site, partition) != (partition < 4) {
				t.Errorf("partition %d is shared: %v", partition, partition == 4)
			}
		}
	}
}

func TestSnapshotsSliceIsDecodedOnlyIfItIsNew(t *testing.T) {
	held := inventory.SiteOf(grid(6000)).Split(2000)
	testtool.MustGet(held.MarshalSlices(nil))
	sent := testtool.MustGet(held.WithOutOfService("s0", "stolen"))
	encoded, rosters := testtool.MustGet(sent.MarshalSlices(nil)), maps.Clone(sent.Rosters())
	rosters[sent.Sensor("s3000").Station] += 2
	got := testtool.MustGet(inventory.UnmarshalSite(encoded, rosters, held))
	if got.Shares(held, 1) || got.Shares(held, 2) || !got.Shares(held, 3) || got.Digest() != sent.Digest() || got.Bulk() != sent.Bulk() {
		t.Error("the wrong slices were kept, or they have other content")
	}
	data := encoded[3]
	if len(data) > 10*2000 {
		t.Errorf("a slice takes %d bytes", len(data))
	}
	for end := range data {
		if _, err := inventory.Unmarshal(data[:end]); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", end, len(data))
		}
	}
}
