package sheet

import (
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const threeDecimals = "id,quantity,unit,min,max,period_ms,max_rate,cost,latency_ms\nbus,voltage,kV,-9.875,1234.567,100.125,0.125,1.125,2.125\n"

func TestExportHasNoNumberThatLooksLikeThousands(t *testing.T) {
	v := mustRead(t, threeDecimals+"b,voltage,kV,1e-300,1.5,,,,\n")
	if got := stamped(t, v); !strings.Contains(got, ",-9.8750,1234.5670,100.1250,0.1250,1.1250,2.1250,") || !strings.Contains(got, ",1e-300,1.5,") {
		t.Errorf("got %s", got)
	}
	checkRoundTrips(t, v)
}

func TestNumberThatLostItsPointIsRefused(t *testing.T) {
	v := testtool.MustGet(mustRead(t, threeDecimals).WithOutOfService("bus", "n/a")) // The export's own note vouches for nothing.
	export := stamped(t, v)
	check := func(file string, refused bool) {
		t.Helper()
		_, whole := readNext(v, strings.NewReader(file))
		_, _, patch := readPatch(v, strings.NewReader(file))
		for _, err := range []error{whole, patch} {
			if (err != nil) != refused || refused && !strings.Contains(err.Error(), "without its decimal point") {
				t.Errorf("got %v for %s", err, file)
			}
		}
	}
	for _, number := range regexp.MustCompile(`\d+\.\d+`).FindAllString(export, -1) {
		digits := strings.Replace(number, ".", "", 1)
		for _, saved := range []string{digits, strings.TrimSuffix(digits, "0")} {
			file := strings.Replace(export, number+",", saved+",", 1)
			check(file, true)
			check(regexp.MustCompile(asIsMark+".*").ReplaceAllString(file, asIsMark+" "+endMark), false)
		}
	}
	check(strings.Replace(export, "kV,-9.8750,1234.5670", "V,-9875,1234567", 1), false)
	check(strings.Replace(export, "1234.5670", "1235", 1), false)
}

func TestTextThatLostItsApostropheIsRefused(t *testing.T) {
	v := mustRead(t, "id,station,quantity,min,max,place,code\n's-Heer,'t Veld,load,0,100,'t Zand,''007\n008,009,load,0,100,true,010\n")
	export := stamped(t, v)
	for cell, refused := range map[string]bool{"'s-Heer": true, "'t Veld": true, "'t Zand": true, "''007": true, "'008": false, "'009": false, "'true": false, "'010": false} {
		file := strings.Replace(export, cell, cell[1:], 1)
		if file == export {
			t.Fatalf("%s is not in %s", cell, export)
		}
		if _, err := readNext(v, strings.NewReader(file)); (err != nil) != refused || refused && !strings.Contains(err.Error(), "without its apostrophe") {
			t.Errorf("%s: got %v", cell, err)
		}
		if _, err := readNext(v, strings.NewReader(strings.ReplaceAll(file, endMark+"\n", asIsMark+" "+endMark+"\n"))); err != nil {
			t.Errorf("%s, vouched for: got %v", cell, err)
		}
	}
}

func TestWholeNumberThatGainedAPointIsRefusedInText(t *testing.T) {
	v := mustRead(t, "id,station,quantity,min,max,feeder\n41,9,load,0,100,17\n")
	export := stamped(t, v)
	for cell, refused := range map[string]bool{"\n41": true, ",9": true, ",17": true, ",100": false} {
		for _, saved := range []string{cell + ".0", cell + ".00", cell[:1] + `"` + cell[1:] + `,0"`} {
			file := strings.Replace(export, cell+",", saved+",", 1)
			if _, err := readNext(v, strings.NewReader(file)); file == export || (err != nil) != refused || refused && !strings.Contains(err.Error(), "with zeros for decimals") {
				t.Errorf("%s: got %v", saved, err)
			}
		}
	}
}

func withText(text string) *inventory.Inventory {
	s := inventory.Defaults
	s.ID, s.Station, s.Quantity, s.Unit, s.OutOfService = text, text, text, text, text
	return testtool.MustGet(inventory.New([]inventory.Sensor{s}, map[string][]string{"note": {text}}))
}

func TestExportGuardsWordsThatSpreadsheetsRewrite(t *testing.T) {
	for guarded, texts := range map[int]string{
		6: "true|False|wahr|'true|.5|,5|(5)|$5|5\u00a0€|−5|５|Mar-1|SEP2|1 Jan|1. Mai|März 2024|5 AM|5:00pm|5 A|Monday, January 1, 2024|2024-01-05T10:00:00Z",
		0: "yes|17|17A|t1|pm10|March|market-1|f17-41|truer|%|10 kV",
	} {
		for text := range strings.SplitSeq(texts, "|") {
			v := withText(text)
			export := stamped(t, v)
			if strings.Count(export, guardMark+text) != guarded {
				t.Errorf("%q was exported as %s", text, export)
			}
			checkRoundTrips(t, v)
			if _, next, err := readPatch(v, strings.NewReader(export)); err != nil || next.Digest() != v.Digest() {
				t.Errorf("%q does not come back as a patch: %v", text, err)
			}
		}
	}
}

func TestStoredApostropheOutlivesTheGuardOfWords(t *testing.T) {
	v := withText("'true")
	const head, row = "id,station,quantity,unit,min,max,out_of_service,note", "\n'true,'true,'true,'true,0,0,'true,'true"
	oldExport := head + "," + headingOf(inventory.Stamp{Digest: v.Digest()}) + row + ","
	for form, back := range map[string]*inventory.Inventory{
		"backup":                     testtool.MustGet(ReadSaved(strings.NewReader(head + row))),
		"export on an empty cluster": mustRead(t, oldExport),
		"file":                       testtool.MustGet(readNext(v, strings.NewReader(head+row))),
	} {
		if back.Digest() != v.Digest() {
			t.Errorf("an earlier release's %s became\n%s", form, exported(t, back))
		}
	}
}

func TestTextThatBecameADateOrTruthValueIsRefused(t *testing.T) {
	for refused, changes := range map[bool]string{
		true: "gen-1>01/01/2001|maj-4>5/4/27|gen-40>01.01.1940|1 set 2024>2024-09-01|1 янв>01/01/27|1月2日>Jan 02|gen-1>gen-01|1 gen>01-gen|" +
			"sann>TRUE|истина>FALSE|vero>VERO",
		false: "gen-1>gen-2|gen-1>gen-02|gen-1>bay-01|unknown>2024-09-01|lot 7>2024-09-01|north>NORTH|not known>TRUE|gen-1>'01/01/2001|sann>'TRUE",
	} {
		for change := range strings.SplitSeq(changes, "|") {
			stored, saved, _ := strings.Cut(change, ">")
			v := mustRead(t, "id,quantity,min,max,place\na,load,0,100,"+stored+"\n")
			file := strings.Replace(stamped(t, v), ","+stored+",", ","+saved+",", 1)
			if _, err := readNext(v, strings.NewReader(file)); (err != nil) != refused || refused && !strings.Contains(err.Error(), asDateOrTruth) {
				t.Errorf("%s: got %v", change, err)
			}
			if next, err := readNext(v, strings.NewReader(strings.TrimSpace(file)+" "+asIsMark)); err != nil || next.Label(0, "place") != strings.TrimPrefix(saved, guardMark) {
				t.Errorf("%s, marked %s: got %v", change, asIsMark, err)
			}
		}
	}
}

func TestIDThatBecameADateOrTruthValueIsRefused(t *testing.T) {
	for change, refused := range map[string]bool{
		"gen-1>01/01/2001": true, "gen-1>gen-01": true, "1 gen>01-gen": true, "sann>TRUE": true, "vero>VERO": true,
		"gen-1>gen-02": false, "gen-1>'01/01/2001": false, "17-4-12>17-4-13": false, "gen-1>17-4-2": false,
	} {
		stored, saved, _ := strings.Cut(change, ">")
		v := mustRead(t, "id,quantity,min,max\n"+stored+",load,0,100\n")
		head, row, _ := strings.Cut(stamped(t, v), "\n")
		_, rest, _ := strings.Cut(row, ",")
		if _, err := readNext(v, strings.NewReader(head+"\n"+saved+","+rest)); (err != nil) != refused || refused && !strings.Contains(err.Error(), asDateOrTruth) {
			t.Errorf("%s: got %v", change, err)
		}
	}
}

func TestMacintoshFileMayHaveACellOfTwoLines(t *testing.T) {
	if got := mustRead(t, "id,quantity,min,max,note\ra,load,0,1,\"two\nlines\"\r").Label(0, "note"); got != "two\nlines" {
		t.Errorf("got %q", got)
	}
}
