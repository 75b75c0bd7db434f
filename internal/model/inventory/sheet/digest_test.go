package sheet

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStampSurvivesASpreadsheet(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max,feeder\na,load,0,10,17\n")
	var out strings.Builder
	testtool.Must(t, Export(&out, inventory.SiteOf(v), 7))
	export := out.String()
	for form, text := range map[string]string{
		"as written":         export,
		"semicolons":         "\ufeffSensors\r\n" + strings.NewReplacer(",", ";", "\n", "\r\n").Replace(export),
		"capitals":           strings.Replace(export, stampPrefix, "Exported From ", 1),
		"no last comma":      strings.Replace(unended(export), ",\n", "\n", 1),
		"a column beyond it": strings.ReplaceAll(export, "\n", ",\n"),
	} {
		if back := mustRead(t, text); back.ExportedFrom() != (inventory.Stamp{Digest: v.Digest(), Point: 7}) || back.Digest() != v.Digest() || len(back.LabelNames()) != 1 {
			t.Errorf("%s: stamp %x, digest %x and labels %v, from digest %x", form, back.ExportedFrom(), back.Digest(), back.LabelNames(), v.Digest())
		}
	}
	for cause, text := range map[string]string{
		"line 2: column 15":     strings.Replace(export, "17,", "17,18 ", 1),
		"line 1: there are two": strings.Replace(export, "\n", ","+stampPrefix+"0123456789abcdef\n", 1),
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

func TestStampStoredAsALabelIsNotExportedAgain(t *testing.T) {
	v, err := inventory.New(mustRead(t, clean).List()[:1], map[string][]string{stampPrefix + "0123456789abcdef": {""}})
	testtool.Must(t, err)
	if got := exported(t, v); strings.Contains(got, stampPrefix) {
		t.Errorf("got %s", got)
	}
}

func TestEveryColumnCountsInTheDigest(t *testing.T) {
	const header = "id,station,quantity,unit,min,max,period_ms,max_rate,cost,latency_ms,source,out_of_service,feeder\n"
	const row = "a1,s1,q1,u1,1,100,100,1,1,1,modbus://h1/holding/0?type=int16,r1,1"
	seen := map[inventory.Digest]bool{mustRead(t, header+row).Digest(): true}
	for column := range strings.Count(header, ",") + 1 {
		cells := strings.Split(row, ",")
		cells[column] = strings.Replace(cells[column], "1", "2", 1)
		digest := mustRead(t, header+strings.Join(cells, ",")).Digest()
		if seen[digest] {
			t.Errorf("column %d does not count", column+1)
		}
		seen[digest] = true
	}
}

// A row may lack the cells of the last columns if they have no heading, so its length does not show a cell too many.
func TestSplitCellIsRefusedWhereARowMayBeShort(t *testing.T) {
	for _, last := range []string{stampPrefix + "0123456789abcdef", ""} {
		header := "id,quantity,min,max,address,feeder,note," + last + "\n"
		if _, err := Read(strings.NewReader(header + "a,load,0,1,Mill Road, east,17,")); err == nil || !strings.Contains(err.Error(), `line 2: "Mill Road, east" may be one cell`) {
			t.Errorf("under %q: got %v", last, err)
		}
		for _, row := range []string{`a,load,0,1,"Mill Road, east",17,`, `a,load,0,1,"Mill Road, east",17,,`, "a,load,0,1,Quay, 17,", `a,load,0,1,Quay," 17",,`, "a, load, 0, 1, Quay, 17, , ", "a,load, 0, 1,Quay,17 ,,"} {
			if got := mustRead(t, header+row).Label(0, "feeder"); got != "17" {
				t.Errorf("%s: feeder %q", row, got)
			}
		}
	}
}
