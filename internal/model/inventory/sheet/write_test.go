package sheet

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func checkRoundTrips(t *testing.T, v *inventory.Inventory) {
	t.Helper()
	data, err := v.MarshalBinary()
	testtool.Must(t, err)
	restored, err := inventory.Unmarshal(data)
	testtool.Must(t, err)
	for form, back := range map[string]*inventory.Inventory{"binary": restored, "export": mustRead(t, stamped(t, v)), "earlier export": mustRead(t, unended(stamped(t, v))), "backup": testtool.MustGet(ReadSaved(strings.NewReader(exported(t, v))))} {
		if !slices.Equal(v.List(), back.List()) || !slices.Equal(v.LabelNames(), back.LabelNames()) || !inventory.Diff(v, back).Empty() {
			t.Errorf("the %s form changed\n%s to\n%s", form, exported(t, v), exported(t, back))
		}
	}
}

func stamped(t *testing.T, v *inventory.Inventory) string {
	t.Helper()
	var out strings.Builder
	testtool.Must(t, write(&out, inventory.SiteOf(v), stampPrefix+"0123456789abcdef"+endedFormat))
	return out.String()
}

func TestEmptyInventoryRoundTrips(t *testing.T) {
	v, err := inventory.New(nil, nil)
	testtool.Must(t, err)
	checkRoundTrips(t, v)
}

func TestExportKeepsTextAsText(t *testing.T) {
	for text, cell := range map[string]string{
		"=1+1": "'=1+1", "+x": "'+x", "-x": "'-x", "@x": "'@x", "'=x": "''=x", "007": "'007", "3-4": "'3-4", "1.10": "'1.10",
		"123456789012": "'123456789012", "17": "17", "'tis": "'tis", "a,\"b\"\nc": "\"a,\"\"b\"\"\nc\"", "a;=b": "a;=b",
	} {
		v, err := inventory.New(mustRead(t, clean).List()[:1], map[string][]string{"note": {text}})
		testtool.Must(t, err)
		if v, err = v.WithOutOfService("l2", text); err != nil {
			t.Fatal(err)
		}
		if got := exported(t, v); !strings.HasSuffix(got, ","+cell+","+cell+"\n") {
			t.Errorf("%q was exported as %s", text, got)
		}
		checkRoundTrips(t, v)
	}
}

func TestUnmarshalRefusesNewerAndDamagedData(t *testing.T) {
	data, err := mustRead(t, clean).MarshalBinary()
	testtool.Must(t, err)
	for end := range data {
		if _, err := inventory.Unmarshal(data[:end]); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", end, len(data))
		}
	}
	data[0] = 3
	if _, err := inventory.Unmarshal(data); err == nil || !strings.Contains(err.Error(), "format version 3") {
		t.Errorf("got %v", err)
	}
}

func TestMarksOutliveAFileThatDoesNotMentionThem(t *testing.T) {
	plain := mustRead(t, clean)
	marked, err := plain.WithOutOfService("l2", "flooded")
	if err != nil || plain.List()[0].OutOfService != "" {
		t.Fatalf("error %v, original %+v", err, plain.List()[0])
	}
	if got := mustRead(t, clean).WithMarksOf(inventory.SiteOf(marked)).List()[0].OutOfService; got != "flooded" {
		t.Errorf("a file with no column for marks left %q", got)
	}
	if got := mustRead(t, exported(t, plain)).WithMarksOf(inventory.SiteOf(marked)).List()[0].OutOfService; got != "flooded" {
		t.Errorf("an empty cell left %q", got)
	}
	if _, err := plain.WithOutOfService("nobody", "x"); err == nil {
		t.Error("marked a sensor that does not exist")
	}
}

func TestDiff(t *testing.T) {
	next := strings.NewReplacer("t1,", "t2,", "l1,mill", "l1,dock", "2.25", "3", "south", "east").Replace(clean)
	want := inventory.Changes{
		Added:   []string{"t2"},
		Edited:  []inventory.Edit{{ID: "l2", Columns: []string{"max", "region"}}},
		Moved:   []inventory.Move{{ID: "l1", From: "mill", To: "dock"}},
		Retired: []string{"t1"},
	}
	if got := inventory.Diff(mustRead(t, clean), mustRead(t, next)); !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v", got)
	}
}
