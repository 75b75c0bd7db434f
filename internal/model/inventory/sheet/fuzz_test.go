package sheet

import (
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// Whatever cells are stored, an unedited export changes nothing or is refused, with its notes or without.
func FuzzExportReadsBack(f *testing.F) {
	f.Add("pump\u00a01", "n/a", "Mill Road,east", "17")
	f.Add("0\u00a00", "false", "'true", "Mar-1")
	f.Add("#1", "'007", "a, b\n, c", "=1")
	notes := regexp.MustCompile(`(?m),` + asIsMark + `( [0-9a-f]{8})+$`)
	f.Fuzz(func(t *testing.T, id, reason, address, feeder string) {
		a, b := inventory.Defaults, inventory.Defaults
		a.ID, a.Station, a.Quantity, a.OutOfService = id, id, "q", reason
		b.ID, b.Quantity = "b", "q"
		v, err := inventory.New([]inventory.Sensor{a, b}, map[string][]string{"address": {address, ""}, "feeder": {feeder, "17"}})
		if err != nil {
			return
		}
		var export strings.Builder
		testtool.Must(t, Export(&export, inventory.SiteOf(v), 0))
		for _, text := range []string{export.String(), unended(export.String()), notes.ReplaceAllString(unended(export.String()), ",")} {
			first, _ := Read(strings.NewReader(text))
			_, patched, _ := readPatch(v, strings.NewReader(text))
			next, err := readNext(v, strings.NewReader(text))
			if err != nil && !strings.Contains(err.Error(), "spell them alike") {
				t.Errorf("%q is refused: %v", text, err)
			}
			for _, back := range []*inventory.Inventory{first, patched, next} {
				if back != nil && back.Digest() != v.Digest() {
					t.Errorf("%q became %q", text, exported(t, back))
				}
			}
		}
	})
}

// A file that is read against a stored inventory must survive the stored forms, as a whole and as a patch.
func FuzzReadChange(f *testing.F) {
	stored := mustRead(f, clean)
	var export strings.Builder
	testtool.Must(f, Export(&export, inventory.SiteOf(stored), 0))
	for _, text := range []string{export.String(), unended(export.String()) + "c,mill,load,kW,0,9,,,,,,,,4,5,17\n", "id;Feeder;max;\nl1;18;2,5;\n", "id,out_of_service\nt1,n/a"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if v, err := readNext(stored, strings.NewReader(text)); err == nil {
			checkRoundTrips(t, v)
		}
		patch, next, err := readPatch(stored, strings.NewReader(text))
		if err != nil {
			return
		}
		logged := testtool.MustGet(inventory.UnmarshalPatch(testtool.MustGet(patch.MarshalBinary())))
		if replayed := testtool.MustGet(stored.Patched(logged)); replayed.Digest() != next.Digest() {
			t.Errorf("the patch gave\n%s and from the log\n%s", exported(t, next), exported(t, replayed))
		}
	})
}
