package sheet

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// unended gives an export as the releases before the endMark wrote it.
func unended(export string) string {
	return regexp.MustCompile(`(?m)(,|,`+asIsMark+`(?: [0-9a-f]{8})+) ?`+endMark+`$`).ReplaceAllString(strings.Replace(export, endedFormat+"\n", "\n", 1), "$1")
}

func TestExportThatIsCutAnywhereIsRefusedOrOnlyRetires(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max,feeder,note,out_of_service\na,load,0,100,17,end,n/a\nb,load,0,100,18,\"two\nlines\",\nc,load,0,100,19,weekend,\n")
	for _, export := range []string{stamped(t, v), unended(stamped(t, v))} {
		for size := range len(export) {
			next, err := readNext(v, strings.NewReader(export[:size]))
			if err != nil {
				continue
			}
			if changes := inventory.Diff(v, next); len(changes.Cells()) != len(changes.Retired) || changes.Empty() && size < len(export)-1 {
				t.Errorf("%q gave %+v", export[:size], changes)
			}
		}
	}
}

func TestExportThatIsCutInAColumnAfterItsStampIsRefused(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max\na,load,0,100\n")
	export := strings.NewReplacer(endedFormat+"\n", endedFormat+",zone\n", endMark+"\n", endMark+",175\n").Replace(stamped(t, v))
	for size := range len(export) + 1 {
		if next, err := readNext(v, strings.NewReader(export[:size])); (err == nil && next.Len() > 0) != (size == len(export)) {
			t.Errorf("%q gave %v", export[:size], err)
		}
	}
}

func TestRowAddedToAnExportMustEnd(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max,address,note,zone\na,load,0,100,High Street,,17\nb,load,0,100,Quay,spare,17\n")
	for labels, address := range map[string]string{
		"Mill Road,east,,":        "",
		"Mill Road,east,,,end":    "",
		"Mill Road,,":             "",
		"Mill Road,,end":          "",
		"Mill Road,east,,weekend": "",
		`"Mill Road,east",,,end`:  "Mill Road,east",
		"Mill Road,new,spare,End": "Mill Road", // It looks shifted, but is whole.
		"Mill Road,,,end as_is":   "Mill Road",
		"Mill Road,,,as_is end":   "Mill Road",
	} {
		next, err := readNext(v, strings.NewReader(stamped(t, v)+",,,\nc,default,load,,0,100,,,,,,,,"+labels))
		if address == "" && (err == nil || !strings.Contains(err.Error(), "line 5: the row lacks the word end")) || address != "" && (err != nil || next.Label(2, "address") != address) {
			t.Errorf("%s: got %v", labels, err)
		}
	}
}

func TestExportOfTheSeventhReleaseApplies(t *testing.T) {
	export := string(testtool.MustGet(os.ReadFile("testdata/seventh-release-export.csv")))
	v := mustRead(t, export)
	if v.Digest() != v.ExportedFrom().Digest {
		t.Fatalf("it became\n%s", exported(t, v))
	}
	edited := strings.Replace(export, "Quay", "Pier", 1) + "c,default,load,kW,0,5,,,,,,,,Pier,17,,\n"
	if got := inventory.Diff(v, testtool.MustGet(readNext(v, strings.NewReader(edited)))).String(); got != "1 added, 1 edited, 0 moved, 0 retired" {
		t.Errorf("with an edit and a row that does not end: %s", got)
	}
	if _, err := readNext(mustRead(t, "id,quantity,min,max\na,load,0,1"), strings.NewReader(strings.Replace(export, "&scale=0.1", "", 1))); err == nil || !strings.Contains(err.Error(), "kconv1") {
		t.Errorf("where its factor is a new label: got %v", err)
	}
	checkRoundTrips(t, v)
}

func TestConversionConstantsAreRefusedAndOtherNumbersNamed(t *testing.T) {
	const head, row = "id,quantity,min,max,feeder,", "\na,load,0,100,17,"
	for heading, option := range map[string]string{"KCONV1": "scale=", "KCONV2": "offset="} {
		if _, err := Read(strings.NewReader(head + heading + row + "0.1")); err == nil || !strings.Contains(err.Error(), option) {
			t.Errorf("%s: got %v", heading, err)
		}
	}
	old, next := mustRead(t, head+"k"+row), mustRead(t, head+"k,m,place,unused"+row+"0.1,-500,Quay,")
	if got := NewNumericLabels(inventory.SiteOf(old), inventory.SiteOf(next)); !slices.Equal(got, []string{"k", "m"}) {
		t.Errorf("got %v", got)
	}
}
