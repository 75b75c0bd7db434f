package sheet

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func checkRefused(t *testing.T, text, want string) {
	t.Helper()
	if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("%q: want %q, got %v", text, want, err)
	}
}

func TestHeadingThatMeansAKnownColumnIsRefused(t *testing.T) {
	for meant, headings := range map[string][]string{
		inventory.FieldUnit:         {"Unit of measure", "UoM", "U.o.M.", "Eng. units", "Units", "Measurement unit"},
		inventory.FieldPeriod:       {"interval_ms", "Poll rate (s)", "Sampling period", "Scan time", "peroid_ms", "Period [min]"},
		inventory.FieldLatency:      {"RTT", "Latency (s)", "Round trip ms"},
		inventory.FieldMaxRate:      {"Max rate (per min)", "Rate of change", "Ramp rate"},
		inventory.FieldCost:         {"Cost per contact"},
		inventory.FieldStation:      {"Station name", "staton"},
		inventory.FieldOutOfService: {"In service", "OOS", "Out of service?  Why"},
	} {
		for _, heading := range headings {
			const form = "id,quantity,min,max,%s\na,load,0,1,5\n"
			checkRefused(t, fmt.Sprintf(form, heading), "line 1: column "+inventory.ColumnName(heading)+" looks like "+meant)
			if v := mustRead(t, fmt.Sprintf(form, "Label: "+heading)); v.Label(0, heading) != "5" {
				t.Errorf("%s was not kept as a label", heading)
			}
		}
	}
}

const meter = "modbus://meter/holding/100?type=int32"

func TestOptionOfASourceInItsOwnColumnIsRefused(t *testing.T) {
	const form = "id,quantity,min,max,source,%s\na,load,0,1,%s,%s\n"
	for _, c := range [][3]string{
		{"Scale", "0.1", "scale"}, {"Division factor", "10", "scale"}, {"Negate Value", "yes", "scale"}, {"Gain", "x10", "scale"},
		{"CT ratio", "200/5", "scale"}, {"Offset", "-1000", "offset"}, {"Slave ID", "2", "unit"}, {"Unit ID", "2", "unit"},
		{"Word order", "low first", "order"}, {"Data type", "UINT16", "type"}, {"No data", "9999", "nodata"}, {"Bit no.", "3", "bit"},
	} {
		checkRefused(t, fmt.Sprintf(form, c[0], meter, c[1]), fmt.Sprintf("line 2: column %s holds %q, which would not be applied; put it in the source as %s=", inventory.ColumnName(c[0]), c[1], c[2]))
		checkRoundTrips(t, mustRead(t, fmt.Sprintf(form, labelMark+c[0], meter, c[1])))
		checkRefused(t, fmt.Sprintf(form, c[0], "", c[1]), "would not be applied")
	}
	mustRead(t, fmt.Sprintf(form, "Scale", meter+"&scale=0.1", "0.1"))
	checkRefused(t, fmt.Sprintf(form, "Scale", meter+"&scale=0.1", "0.01"), "would not be applied")
}

func TestOrdinaryLabelsAreKept(t *testing.T) {
	names := "type,substation,section,status,host,Cost centre,Device ID,Order,Business unit,Location,Frequency,Rating,Phase,Resource"
	v := mustRead(t, "id,quantity,min,max,source,"+names+"\na,load,0,1,"+meter+strings.Repeat(",A7", 1+strings.Count(names, ",")))
	for name := range strings.SplitSeq(names, ",") {
		if v.Label(0, name) != "A7" {
			t.Errorf("lost %s", name)
		}
	}
}

func TestTwoSpellingsOfAValueAreRefused(t *testing.T) {
	for column, form := range map[string]string{
		"id":       "id,quantity,min,max\n%s,q,0,9\n%s,q,0,9\n",
		"quantity": "id,quantity,min,max\na,%s,0,9\nb,%s,0,9\n",
		"station":  "id,quantity,min,max,station\na,q,0,9,%s\nb,q,0,9,%s\n",
		"region":   "id,quantity,min,max,region\na,q,0,9,%s\nb,q,0,9,%s\n",
	} {
		for _, pair := range [][2]string{
			{"north", "North"}, {"SÜD", "Süd"}, {"Vi\u1ec7t", "Vie\u0323\u0302t"}, {"Vi\u00ea\u0323t", "Vie\u0323\u0302t"},
			{"mill 1", "mill  1"}, {"mill-1", "mill–1"}, {"17", "1\u200d7"}, {"17", "１７"},
		} {
			checkRefused(t, fmt.Sprintf(form, pair[0], pair[1]), "line 3: "+column)
			checkRefused(t, fmt.Sprintf(form, pair[1], pair[0]), "(line 2); spell them alike")
		}
		mustRead(t, fmt.Sprintf(form, "Sud", "Süd"))
	}
}

func TestPastedCellsReadLikeTypedOnes(t *testing.T) {
	const typed = "id,quantity,unit,min,max,region\na,load,kW,0,9,far north\nb,load,kW,0,9,\n"
	const pasted = "id,quantity,un\u00adit,min,max,region\n\ufeffa,load\u200b,kW,0,\u202a9\u202c,far\u00a0north\u200d\nb,load,kW,0,9,\u200b\n"
	if got, want := exported(t, mustRead(t, pasted)), exported(t, mustRead(t, typed)); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}

func TestNoUnderOutOfServiceLeavesASensorIn(t *testing.T) {
	for cell, want := range map[string]string{
		"no": "", "N": "", "FALSE": "", "0": "", "0.0": "", "-": "", "n/a": "", "In service": "", "yes": "yes", "1": "1", "no power": "no power",
	} {
		if got := mustRead(t, "id,quantity,min,max,Out of service\na,q,0,1,"+cell).List()[0].OutOfService; got != want {
			t.Errorf("%q gave the reason %q", cell, got)
		}
	}
}

func TestSourceIsReadByOneRow(t *testing.T) {
	const form, node = "id,quantity,min,max,station,source\na,q,0,1,mill,%s\nb,q,0,1,%s,%s\n", "opc.tcp://plc?node=i=7"
	checkRefused(t, fmt.Sprintf(form, meter, "mill", "modbus://Meter:502/holding/0x64?unit=1&type=int32&scale=2"), "line 3: register 100 of unit 1 at meter:502 is read by sensor \"a\" too")
	checkRefused(t, fmt.Sprintf(form, meter, "mill", "modbus://meter/holding/101?type=int16"), "register 101")
	checkRefused(t, fmt.Sprintf(form, "iec104://rtu/1/7", "mill", "iec104://RTU:2404/1/7?ask=read"), "object 1/7")
	for a, b := range map[string]string{"rtu": "rtu.:02404", "[fd00::1]": "[FD00:0::01]", "10.0.0.1": "[::ffff:10.0.0.1]"} {
		checkRefused(t, fmt.Sprintf(form, "iec104://"+a+"/1/7", "mill", "iec104://"+b+"/1/7"), "object 1/7")
	}
	checkRefused(t, fmt.Sprintf(form, node, "mill", node+"&scale=2"), "line 3: node i=7")
	for _, same := range []string{"opc.tcp://plc/?node=i=7", "opc.tcp://PLC:4840?node=i=007", "opc.tcp://plc?node=ns=00;i=7"} {
		checkRefused(t, fmt.Sprintf(form, node, "mill", same), "line 3: node i=7")
	}
	checkRefused(t, fmt.Sprintf(form, "opc.tcp://plc?node=ns=10;s=a", "mill", "opc.tcp://plc?node=ns=010;s=a"), "line 3: node ns=10;s=a")
	mustRead(t, fmt.Sprintf(form, "opc.tcp://plc?node=ns=1;s=a", "mill", "opc.tcp://plc?node=ns=1;s=A"))
	for _, other := range []string{meter + "&unit=2", "modbus://meter/holding/100?bit=0", "modbus://meter/coil/100", "modbus://meter/input/100?type=int32", "modbus://meter/holding/102?type=int32"} {
		mustRead(t, fmt.Sprintf(form, meter, "mill", other))
	}
	mustRead(t, fmt.Sprintf(form, meter, "dock", meter))
}

func TestSourceThatCouldNeverMatterIsRefused(t *testing.T) {
	const form = "id,quantity,min,max,max_rate,source\na,q,%s,%s\n"
	for cells, want := range map[string]string{"0,0,": "min and max are both 0", "5,5,1": "both 5", "0,9,0": "max_rate is 0"} {
		checkRefused(t, fmt.Sprintf(form, cells, meter), want)
		mustRead(t, fmt.Sprintf(form, cells, ""))
	}
}

func TestQuoteThatSwallowsRowsIsRefused(t *testing.T) {
	const header = "id,quantity,min,max,pipe,note\n"
	for _, rows := range []string{
		"a,q,0,1,,\"old\nb,q,0,1,,\nc,q,0,1,,pipe 12\"\n",
		"a,q,0,1,\"old,\nb,q,0,1,12\",\n",
		"a,q,0,1,,\"old\nb,q,0,1,12\",\n",
	} {
		checkRefused(t, header+rows, "line 2: the quote in column")
	}
	if got := mustRead(t, header+"a,q,0,1,,\"old, rusty,\nand loud\"\n").Label(0, "note"); got != "old, rusty,\nand loud" {
		t.Errorf("a note of two lines became %q", got)
	}
}

func TestRowThatWouldBeMisreadIsRefused(t *testing.T) {
	const header = "id,quantity,min,max,place,feeder,notes\n"
	checkRefused(t, header+"a,q,0,1,Mill Road, east,17,\n", "line 2: the header has 7 columns but this row has 8")
	checkRefused(t, header+"a,q,0,1,,,\n# b,q,0,1,,,\n", "line 3: the row begins with \"# b\"")
	checkRefused(t, "id,quantity,min,max,Max rate (%)\na,q,0,500,2\n", "looks like max_rate")
	v := mustRead(t, "quantity,id,min,max\nq,#1,0,1\n")
	if _, _, err := readPatch(v, strings.NewReader("id,max,max_rate\n#1,2,500,\n")); err == nil || !strings.Contains(err.Error(), "this row has 4") {
		t.Errorf("a patch with a cell too many gave %v", err)
	}
	_, _, err := readPatch(v, strings.NewReader("id,max\n#1,2\n"))
	testtool.Must(t, err)
}

func TestFirstSourceMustHoldTheStoredScale(t *testing.T) {
	v := mustRead(t, "id,quantity,min,max,label:scale\na,q,0,1,0.1\n")
	for patch, refused := range map[string]bool{
		"id,source\na," + meter: true, "id,source\na," + meter + "&scale=0.1": false, "id,source,label:scale\na," + meter + ",0.1": false,
	} {
		if _, _, err := readPatch(v, strings.NewReader(patch)); (err != nil) != refused {
			t.Errorf("%q gave %v", patch, err)
		}
	}
}

func TestLongRowIsRefusedBeforeItIsRead(t *testing.T) {
	for _, filling := range []string{",", "\"\",", "\"\n\","} {
		file := strings.NewReader(clean + "x," + strings.Repeat(filling, 2<<20))
		if _, err := Read(file); err == nil || !strings.Contains(err.Error(), "line 5: the row is longer") || file.Size()-int64(file.Len()) > 1<<20 {
			t.Errorf("got %.200v, with %d bytes unread", err, file.Len())
		}
	}
	mustRead(t, clean+strings.Repeat("\r\n", 1<<20))
}

func TestExportReadsBackWhateverIsStored(t *testing.T) {
	for _, text := range []string{"n/a", "-", "0", "none", "#1", "north\u00a0yard", "pump\u200b", "Orders:\n" + strings.Repeat("4710, ", 20) + "and 1"} {
		s := inventory.Defaults
		s.ID, s.Quantity, s.OutOfService = strings.ReplaceAll(text, "\n", " "), "q", text
		s.Station = s.ID
		v := testtool.MustGet(inventory.New([]inventory.Sensor{s}, map[string][]string{"note": {text}}))
		checkRoundTrips(t, v)
		if _, next, err := readPatch(v, strings.NewReader(stamped(t, v))); err != nil || !inventory.Diff(v, next).Empty() {
			t.Errorf("the export with %q does not patch its own inventory: %v", text, err)
		}
	}
	a := inventory.Defaults
	a.ID, a.Quantity, a.OutOfService = "pump 1", "q", "n/a"
	b := a
	b.ID = "pump\u00a01"
	v := testtool.MustGet(inventory.New([]inventory.Sensor{a, b}, nil))
	// The first is from a release that wrote no notes.
	for patch, want := range map[string][2]string{
		"id,out_of_service," + stampPrefix + "0123456789abcdef\npump 1,n/a,": {"n/a", "n/a"},
		"id,out_of_service\npump 1,n/a":                                      {"", "n/a"},
		"id,out_of_service\npump\u00a01,flooded":                             {"n/a", "flooded"},
	} {
		_, next, err := readPatch(v, strings.NewReader(patch))
		testtool.Must(t, err)
		if got := [2]string{next.List()[0].OutOfService, next.List()[1].OutOfService}; got != want {
			t.Errorf("%q left the reasons %q", patch, got)
		}
	}
	marked := testtool.MustGet(mustRead(t, clean).WithOutOfService("t1", "n/a"))
	if edited := mustRead(t, strings.Replace(stamped(t, marked), "n/a", "no", 1)); edited.Digest() != mustRead(t, clean).Digest() {
		t.Errorf("an edited cell was taken as it stands:\n%s", exported(t, edited))
	}
}

func TestStoredInventoryIsNotReviewed(t *testing.T) {
	a := inventory.Defaults
	a.ID, a.Quantity, a.Source, a.OutOfService, a.MaxRate = "a", "q", meter, "no", 0
	b := a
	b.ID = "A"
	v := testtool.MustGet(inventory.New([]inventory.Sensor{a, b}, map[string][]string{"scale": {"0.1", "10"}, "region": {"north", "North\u200b"}}))
	for form, back := range map[string]*inventory.Inventory{
		"stored":     testtool.MustGet(inventory.Unmarshal(testtool.MustGet(v.MarshalBinary()))),
		"backup":     testtool.MustGet(ReadSaved(strings.NewReader(exported(t, v)))),
		"old backup": testtool.MustGet(ReadSaved(strings.NewReader(strings.Replace(exported(t, v), labelMark, "", 1)))),
	} {
		if back.Digest() != v.Digest() {
			t.Errorf("the %s form became\n%s", form, exported(t, back))
		}
	}
}

// The test plays a release that knew no column named cost, and so stored one as a label.
func TestStoredLabelOutlivesANewColumnOfItsName(t *testing.T) {
	known := inventory.Fields
	inventory.Fields = nil
	for _, f := range known {
		if f.Name != inventory.FieldCost {
			inventory.Fields = append(inventory.Fields, f)
		}
	}
	old := mustRead(t, "id,quantity,min,max,cost\na,q,0,1,dear\n")
	stored, backup := testtool.MustGet(old.MarshalBinary()), exported(t, old)
	inventory.Fields = known
	for _, v := range []*inventory.Inventory{testtool.MustGet(inventory.Unmarshal(stored)), testtool.MustGet(ReadSaved(strings.NewReader(backup)))} {
		if v.List()[0] != old.List()[0] || v.Label(0, inventory.FieldCost) != "dear" {
			t.Errorf("got\n%s", exported(t, v))
		}
		checkRoundTrips(t, v)
	}
}

func TestExportWithNoNotesReadsBack(t *testing.T) {
	notes := regexp.MustCompile(asIsMark + ".*")
	for _, text := range []string{"n/a", "0", "north\u00a0yard", "pump\u200b"} {
		s := inventory.Defaults
		s.ID, s.Station, s.Quantity, s.OutOfService = text, text, "q", text
		v := testtool.MustGet(inventory.New([]inventory.Sensor{s}, map[string][]string{"note": {text}}))
		var export strings.Builder
		testtool.Must(t, Export(&export, inventory.SiteOf(v), 0))
		old := notes.ReplaceAllString(unended(export.String()), "")
		if back := mustRead(t, old); !inventory.Diff(v, back).Empty() {
			t.Errorf("on an empty cluster, the export with %q became\n%s", text, exported(t, back))
		}
		edited := testtool.MustGet(readNext(v, strings.NewReader(strings.Replace(old, ",1000,", ",2000,", 1))))
		if s.Period *= 2; edited.List()[0] != s || edited.Label(0, "note") != text {
			t.Errorf("with a new period, the export with %q became\n%s", text, exported(t, edited))
		}
	}
}
