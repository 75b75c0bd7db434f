package sheet

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestPatchChangesOnlyItsCells(t *testing.T) {
	for _, c := range []struct {
		patch     string
		edits     []string
		keepsRows bool
	}{
		{"id,feeder\nl1,18\nt1,19\n", []string{",17,north", ",18,north", "52,,north", "52,19,north"}, true},
		{"\ufeffSwitching order 4\r\nFeeder;ID\r\n;l2\r\n", []string{",18,south", ",,south"}, true},
		{"id,region\nl1,North\nt1,North\n", []string{"north", "North"}, true},
		{"id,feeder,max\nl1,17,12500\n", nil, true},
		{"id,feeder\n", nil, true},
		{"id;max;period_ms\nl1;9,5;\n", []string{"12500,200", "9.5,1000"}, false},
		{"id,station,feeder\nt1,dock,18\n", []string{"t1,mill", "t1,dock", "52,,north", "52,18,north"}, false},
		{"id,phase\nl2,B\n", []string{"region\n", "region,phase\n", "north\n", "north,\n", "south\n", "south,B\n"}, true},
	} {
		old, want := mustRead(t, clean), mustRead(t, strings.NewReplacer(c.edits...).Replace(clean))
		old.Digest()
		p, next, err := readPatch(old, strings.NewReader(c.patch))
		testtool.Must(t, err)
		replicated := testtool.MustGet(old.Patched(testtool.MustGet(inventory.UnmarshalPatch(testtool.MustGet(p.MarshalBinary())))))
		for _, got := range []*inventory.Inventory{next, replicated} {
			if exported(t, got) != exported(t, want) || got.Digest() != want.Digest() || got.MarkedFrom(old) != c.keepsRows {
				t.Errorf("%q gave\n%s", c.patch, exported(t, got))
			}
			checkRoundTrips(t, got)
		}
		if exported(t, old) != exported(t, mustRead(t, clean)) {
			t.Errorf("%q changed the old inventory", c.patch)
		}
	}
}

func TestPatchSetsAndClearsMarks(t *testing.T) {
	old := testtool.MustGet(testtool.MustGet(mustRead(t, clean).WithOutOfService("l1", "flooded")).WithOutOfService("t1", "burnt"))
	_, next, err := readPatch(old, strings.NewReader("id,Out of service\nl1,\nl2,meter swap\n"))
	testtool.Must(t, err)
	if got := [...]string{next.List()[0].OutOfService, next.List()[1].OutOfService, next.List()[2].OutOfService}; got != [...]string{"meter swap", "", "burnt"} {
		t.Errorf("got %q", got)
	}
}

func TestMistakenPatchNamesItsCause(t *testing.T) {
	_, old, err := readPatch(mustRead(t, clean), strings.NewReader("id,source\nl1,"+meter))
	testtool.Must(t, err)
	for patch, want := range map[string]string{
		"feeder\n17":                "must include id",
		"id\nl1":                    "nothing to change",
		"id,feeder\nl9,17":          `line 2: the inventory has no sensor "l9"`,
		"id,feeder\nl1,17\nl1,18":   "line 3: duplicate id",
		"id,feeder,feeder\nl1,1,2":  "two columns named feeder",
		"id,feder\nl1,18":           "column feder looks like feeder",
		"id,New feeder\nl1,18":      "column new_feeder looks like feeder",
		"id,Maximum\nl1,18":         "column maximum looks like max",
		"id,UoM\nl1,MW":             "column uom looks like unit",
		"id,Scale\nl1,0.1":          "would not be applied",
		"id,region\nl2,North":       `line 2: region "North" differs only in letter case from "north" (sensor "l1")`,
		"id,station\nl2,Mill":       `station "Mill" differs only in letter case`,
		"id,region\nl2,a\x00":       "control character",
		"id,max\nl2,-1":             `sensor "l2": min 0 is above max -1`,
		"id,max\nl2,":               "max is empty",
		"id,max\nl1,0":              "min and max are both 0",
		"id,unit\nl2,MW":            "mixed units",
		"id,source\nt1," + meter:    `is read by sensor "l1" too`,
		"id,source\nt1,ftp://meter": "a source is modbus:",
	} {
		if _, _, err := readPatch(old, strings.NewReader(patch)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", patch, want, err)
		}
	}
}

// endlessRows would exhaust memory if it were read to its end.
type endlessRows struct{ read int }

func (e *endlessRows) Read(p []byte) (int, error) {
	const row = "a,q,0,1\n"
	for i := range p {
		p[i] = row[(e.read+i)%len(row)]
	}
	e.read += len(p)
	return len(p), nil
}

func TestTooManyRowsAreRefusedBeforeAnyIsJudged(t *testing.T) {
	_, err := Read(io.MultiReader(strings.NewReader("id,quantity,min,max\n"), new(endlessRows)))
	if !strings.Contains(fmt.Sprint(err), "more than 10000000 sensors") {
		t.Errorf("got %v", err)
	}
}
