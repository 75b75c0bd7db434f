package sheet

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func checkRefusal(t *testing.T, file string, err error, want string) {
	t.Helper()
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%q: got %v, want %q", file, err, want)
	}
}

func TestCommasBetweenCellsDoNotProveADecimalPoint(t *testing.T) {
	site := inventory.SiteOf(mustRead(t, "id,quantity,min,max,number:rating\na,load,0,9.8750,1.25\n"))
	for patch, want := range map[string]string{
		"id,number:rating\na,1.250\n": "could mean", "id,max\na,2.125\n": "could mean",
		"id,max,min\na,2.125,0.5\n": "", "id,max\na,2.1250\n": "", "max,id,min\n9.875,a,1\n": "",
	} {
		_, _, err := ReadPatch(site, strings.NewReader(patch))
		checkRefusal(t, patch, err, want)
	}
	_, _, err := Assign(site, []string{"a"}, map[string]string{"max": "2.000"}, "")
	checkRefusal(t, "max=2.000", err, "could mean")
}

func TestOnlyAStampOrTheStoredNumberBearsOutThreeDecimals(t *testing.T) {
	var file strings.Builder
	testtool.Must(t, Export(&file, inventory.SiteOf(mustRead(t, "id,quantity,min,max\na,load,0,9.8750\n")), 0))
	stamped := strings.Replace(unended(file.String()), "9.8750", "9.875", 1)
	const first = "id,station,quantity,unit,min,max,period_ms,max_rate,cost,latency_ms,source,out_of_service\na,default,load,,0,9.875,1000,,1,50,,\n"
	mended := strings.Replace(first, "9.875", "9.8750", 1) + "b,default,load,,0,1.255,1000,,1,50,,\n"
	for export, want := range map[string]string{
		stamped: "", first: "that one zero is enough", mended: "", strings.Replace(stamped, "9.875", "1.125", 1): "could mean", strings.Replace(first, "9.875", "2.000", 1): "could mean",
	} {
		_, err := Read(strings.NewReader(export))
		checkRefusal(t, export, err, want)
	}
	for export, want := range map[string]string{first: "", strings.Replace(first, "9.875", "1.255", 1): "could mean"} {
		_, err := readNext(mustRead(t, mended), strings.NewReader(export))
		checkRefusal(t, export, err, want)
	}
}

func TestFileWithNoStampThatIsCutInARowNeverEdits(t *testing.T) {
	for _, file := range []string{
		"id,quantity,min,max,feeder\na,load,0,500,1\nb,load,0,500,17\n",
		"id,quantity,min,max\na,load,0,50\nb,load,0,500\n",
		"id;quantity;min;max;number:rating\r\na;load;0;5;\r\nb;load;0;5;12,75\r\n",
		"id,quantity,min,max,source\na,load,0,500,modbus://meter/holding/10?type=uint16&scale=10\n",
	} {
		v := mustRead(t, file)
		for size := strings.Index(file, "\n") + 1; size <= len(file); size++ {
			next, err := readNext(v, strings.NewReader(file[:size]))
			if err == nil && inventory.Diff(v, next).Edited != nil || err != nil && size >= len(strings.TrimSpace(file)) {
				t.Errorf("%q gave %v", file[:size], err)
			}
		}
	}
}

func TestLastCellThatBeginsAnotherSensorsNeedsItsLineBreak(t *testing.T) {
	const file = "id,quantity,min,max,feeder\na,load,0,100,17\nb,load,0,100,"
	for last, want := range map[string]string{"1": "cut short", "": "cut short", "1\n": "", `"1"`: "", "17": "", "2": ""} {
		_, err := Read(strings.NewReader(file + last))
		checkRefusal(t, last, err, want)
	}
	mustRead(t, "id,quantity,min,max,source\na,load,0,1,feed://t10\nb,load,0,1,feed://t1")
	for patch, want := range map[string]string{
		"id,feeder\nb,1": "cut short", "id,feeder,max\nb,17,10": "cut short", "id,feeder\nb,17": "", "id,feeder\nb,": "", "id,max\nb,10": "",
	} {
		_, _, err := readPatch(mustRead(t, file+"2\n"), strings.NewReader(patch))
		checkRefusal(t, patch, err, want)
	}
}

func TestShiftedRowIsRefusedThoughItEndsInItsPlace(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max,address,feeder,remark\na,load,0,500,High Street,18,new\nb,load,0,500,Mill Road,17,\n")
	for cells, want := range map[string]string{
		",Mill Road, east,17,end": "one cell or two", ",Mill Road,east,17,end": "looks shifted", ",17,,,end": "looks shifted", "Mill Road,17,,,end": "looks shifted",
		`,"Mill Road, east",17,,end`: "", ",Mill Road,east,17,as_is end": "", ",Quay,19,moved,end": "", ",High Street,18,new,end": "",
	} {
		_, err := readNext(v, strings.NewReader(strings.Replace(stamped(t, v), ",Mill Road,17,,end", cells, 1)))
		checkRefusal(t, cells, err, want)
	}
}

func TestLabelWithAFieldsNameIsStillALabel(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max\na,load,0,1\n")
	_, next, err := readPatch(v, strings.NewReader("id,label:read\na,weekly\n"))
	testtool.Must(t, err)
	if edit, beyond := inventory.Diff(v, next).BeyondLabels(); beyond {
		t.Errorf("an operator may not change %v", edit)
	}
}

func TestRowsDoNotWalkEmptyColumns(t *testing.T) {
	file := testtool.MustGet(openTable(strings.NewReader("id,feeder"+strings.Repeat(",", 20_000)+"\n"), inventory.FieldNamed(inventory.FieldID)))
	if len(file.columns) != 2 {
		t.Errorf("each row would walk %d columns", len(file.columns))
	}
}
