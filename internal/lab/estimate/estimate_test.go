package estimate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

var site = testtool.MustGet(sheet.Read(strings.NewReader(`id,station,quantity,min,max,period_ms,cost,feeder
a,north,load,0,100,1000,2,1
b,north,load,0,100,1000,1,1
c,south,load,0,100,1000,1,2
`)))

func TestEveryFormOfAnExportReadsAlike(t *testing.T) {
	const long = "time,tag,value\n2027-01-06 23:59:59,a,1.5\n2027-01-06 23:59:59,b,2\n2027-01-07 00:00:01,a,Bad\n2027-01-07 00:00:01,z,1\n"
	for name, text := range map[string]string{
		"long":             long,
		"UTF-16":           testtool.MustGet(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(long)),
		"newest first":     "TagName,DateTime,Value,Quality\nz,1799280001,1,Good\na,1799280001,7,Bad\nb,1799279999,2,192\na,1799279999,1.5,Good\n",
		"wide":             "Timestamp (UTC),a,b,z\n2027-01-06T23:59:59Z,1.5,2,\n2027-01-07T01:00:01.000+01:00,I/O Timeout,,1\n",
		"German":           "\ufeffBericht\r\n\r\nDate;Time;z;b;a\r\n06.01.2027;23:59:59;;2;1,5\r\n07.01.2027;00:00:01;1;;NaN\r\n;;;;\r\n",
		"American":         "time\ta\tb\tz\n1/13/2027 11:59:59 PM\t1.5\t2\n1/14/2027 12:00:01 AM\tBad\t\t1\n",
		"pasted tag":       strings.ReplaceAll(long, ",b,", ",b\u200b,"),
		"one zone":         "time,a,b,z\n2027-01-06 23:59:59 NZDT,1.5,2\n2027-01-07 00:00:01 NZDT,Bad,,1\n",
		"OPC Classic":      "tag,time,value,quality\na,1799280001,7,0\nz,1799280001,1,192\nb,1799279999,2,192\na,1799279999,1.5,192\n",
		"OPC UA":           "tag,time,value,quality\na,1799280001,7,2147483648\nz,1799280001,1,0\nb,1799279999,2,0\na,1799279999,1.5,0\n",
		"CR":               strings.ReplaceAll(long, "\n", "\r"),
		"units, capitals":  "Time,A,B,z\n,kW,kW,V\n6 Jan 2027 23:59:59,1.5,2,\n7 Jan 2027 00:00:01,Bad,,1\n",
		"Ignition":         strings.Replace(long, "time,tag", "t_stamp,path", 1),
		"Kepware":          "id,_NAME,_VALUE,_TIMESTAMP,_QUALITY\n1,z,1,1799280001,192\n2,a,7,1799280001,0\n3,b,2,1799279999,192\n4,a,1.5,1799279999,192\n",
		"id beside a name": "id,name,time,value\na,Pump,1799279999,1.5\nb,Fan,1799279999,2\na,Pump,1799280001,\nz,a,1799280001,1\n",
		"numbered rows":    ",time,a,b,z\n0,1799279999,1.5,2\n1,1799280001,Bad,,1\n",
		"SQL Server":       "time,a,b,z\n2027-01-06 23:59:59.0000000 +01:00,1.5,2\n2027-01-06 23:00:01.0000000 +00:00,Bad,,1\n",
		"Go":               "time,a,b,z\n2027-01-06 23:59:59 +0100 CET,1.5,2\n2027-01-07 01:00:01 +0200 CEST,Bad,,1\n",
		".NET":             "time,a,b,z\n1/13/2027 11:59:59 PM +01:00,1.5,2\n1/13/2027 11:00:01 PM +00:00,Bad,,1\n",
		"Oracle":           "time,a,b,z\n06-JAN-27 11.59.59.000000 PM,1.5,2\n07-JAN-27 12.00.01.000000 AM,Bad,,1\n",
		"compact":          "time,a,b,z\n20270106T235959Z,1.5,2\n20270107T000001Z,Bad,,1\n",
		"microseconds":     "time,a,b,z\n1799279999001000,1.5,2\n1799280001001000,Bad,,1\n",
		"nanoseconds":      "time,a,b,z\n1799279999001000000,1.5,2\n1799280001001000000,Bad,,1\n",
		"local and UTC":    "Time (Local),Time (UTC),a,b,z\n2026-10-25 02:59:59,2026-10-25 00:59:59,1.5,2\n2026-10-25 02:00:01,2026-10-25 01:00:01,Bad,,1\n",
		"local and plain":  "LocalTime,Timestamp,a,b,z\n2026-10-25 02:59:59,2026-10-25 00:59:59,1.5,2\n2026-10-25 02:00:01,2026-10-25 01:00:01,Bad,,1\n",
		"local and Unix":   "Date,Time,ts,a,b,z\n2026-10-25,02:59:59,1799279999,1.5,2\n2026-10-25,02:00:01,1799280001,Bad,,1\n",
		"two dates":        "Date,Time,Date (UTC),Time (UTC),a,b,z\n2026-10-25,02:59:59,2026-10-25,00:59:59,1.5,2\n2026-10-25,02:00:01,2026-10-25,01:00:01,Bad,,1\n",
		"a time twice":     "Date,Time,Timestamp,a,b,z\n2027-01-06,23:59:59,2027-01-06T23:59:59,1.5,2\n2027-01-07,00:00:01,2027-01-07T00:00:01,Bad,,1\n",
		"no heading":       ",a,b,z\n1799279999000,1.5,2\n1799280001000,Bad,,1\n",
	} {
		e, err := ReadExport(strings.NewReader(text), site)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if got := fmt.Sprint(e.readings, e.Length, e.Bad, e.Strangers); got != "[[{0 1.5} {2000000000 NaN}] [{0 2}] []] 2s 1 [z]" {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestAnExportThatCouldBeMisreadIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"when,a\n1,2\n":                                                   "no header",
		"time,tag,value\n1799280001,PLANT.A,1\n":                          "PLANT.A",
		"time,a\n1/2/2027 23:59,1\n1/3/2027 00:01,1\n":                    "day or the month",
		"time,a\n2027-01-06 03:12,1\nyesterday,1\n":                       `line 3: cannot read the time "yesterday"`,
		"time,a\n46393.13,1\n":                                            "cannot read the time",
		"time,a\n2027-01-06 03:12,1,5\n":                                  "line 2: the header has 2 columns",
		"time;a\n2027-01-06 03:12;1.234\n":                                "could mean",
		"time,a\n2027-01-06 03:12,5 kW\n2027-01-06 03:13,x\n":             `the first is "5 kW" on line 2`,
		"time,a\n2026-03-29 01:59:59 CET,1\n2026-03-29 03:00:00 NZDT,1\n": "zones CET and NZDT",
		"time,a\n": "no readings",
		"EventTime,Timestamp,a\n2027-01-06 03:12,2027-01-06 03:15,1\n": `"EventTime" and "Timestamp" give different times`,
	} {
		if _, err := ReadExport(strings.NewReader(text), site); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q: got %v, want %s", text, err, cause)
		}
	}
}

func TestTimesThatHideReadingsAreNoticed(t *testing.T) {
	read := func(when func(second int) string) *Export {
		text := "time,a\n"
		for second := range 180 {
			text += fmt.Sprintf("2026-03-29 %s,%d\n", when(second), second)
		}
		return testtool.MustGet(ReadExport(strings.NewReader(text), site))
	}
	clean := read(func(s int) string { return fmt.Sprintf("01:%02d:%02d", s/60, s%60) })
	minutes := read(func(s int) string { return fmt.Sprintf("01:%02d", s/60) })
	summer := read(func(s int) string { return fmt.Sprintf("%s:%02d", []string{"01:58", "01:59", "03:00"}[s/60], s%60) })
	if clean.Overlaid != 0 || clean.Silence != 0 || summer.Silence != time.Hour+time.Second {
		t.Errorf("a clean export has %d overlaid and a silence of %v, and summer time one of %v", clean.Overlaid, clean.Silence, summer.Silence)
	}
	if gap := usualGap(minutes.readings[0], minutes.Length); minutes.Overlaid != 177 || gap != time.Minute {
		t.Errorf("with no seconds, %d are overlaid and the gap is %v", minutes.Overlaid, gap)
	}
}

func TestEveryColumnIsReadOrNamed(t *testing.T) {
	for _, c := range []struct{ headings, good, bad, want string }{
		{"Good,Questionable", "True,False", "False,False", `1 ["Questionable"]`},
		{"IsGood", "1", "0", "1 []"},
		{"TagQuality", "Good", "Bad", "1 []"},
		{"StatusCode", "Good", "BadNoCommunication", "1 []"},
		{"quality,StatusCode", "Good,0x00000000", "Good,0x80310000", "1 []"},
		{"quality", "0xC0", "0x00", "1 []"},
		{"Quality,OPCQuality", "0,192", "0,0", "1 []"},
		{"quality,status", "Good,", "Bad,", "1 []"},
		{"status,quality", "High,Good", "High,Bad", `1 ["status"]`},
		{"status", "OK", "Failed", "1 []"},
		{"Güte,", "gut,x", "schlecht,", `0 ["Güte" column 5]`},
	} {
		e := testtool.MustGet(ReadExport(strings.NewReader("time,tag,value,"+c.headings+"\n1799280000,a,1,"+c.good+"\n1799280001,a,0,"+c.bad), site))
		if got := fmt.Sprint(e.Bad, e.Unread); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
	wide := testtool.MustGet(ReadExport(strings.NewReader("time,z,a,a quality,quality\n1799280000,1,1,Bad,Bad"), site))
	if got := fmt.Sprint(wide.Strangers, wide.Unread); got != `[z] ["a quality" "quality"]` {
		t.Errorf("a wide file: got %s", got)
	}
}

func TestOldRowsGiveOnlyStartingValues(t *testing.T) {
	const start = 1799280000
	text := fmt.Sprintf("time,tag,value\n%d,a,5\n%d,b,7\n", start-3000, start-900)
	for s := range 301 {
		text += fmt.Sprintf("%d,a,%d\n", start+s, 50+2*(s%2))
	}
	e := testtool.MustGet(ReadExport(strings.NewReader(text), site))
	asked := Question{api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 1000}, time.Second}
	r := testtool.MustGet(Run(t.Context(), site, e, []Question{asked}, Options{Deadband: 0.01}))
	if e.Lead != 50*time.Minute || e.Silence != 0 || r.Length != 5*time.Minute || r.Sensors != 2 || r.Deadband.Contacts != 1 {
		t.Errorf("after a lead of %v, with a silence of %v: %+v", e.Lead, e.Silence, r)
	}
	if e = testtool.MustGet(ReadExport(strings.NewReader(text+fmt.Sprint(start-2999, ",a,6\n")), site)); e.Lead != 0 || e.Silence != 2099*time.Second {
		t.Errorf("two old readings of a sensor give a lead of %v, and a silence of %v", e.Lead, e.Silence)
	}
}

func TestALooseQuestionCostsLessThanAnExactOne(t *testing.T) {
	// Sensor a swings by about 2 in every sample, b stands still, and c is not in the export.
	var text strings.Builder
	text.WriteString("time,a,b\n")
	random := rand.New(rand.NewPCG(1, 2))
	for s := range 301 {
		fmt.Fprintf(&text, "%d,%.2f,7\n", 1799280000+s, float64(50+2*(s%2))+random.Float64()/2)
	}
	export := testtool.MustGet(ReadExport(strings.NewReader(text.String()), site))
	estimate := func(text string, accuracy float64) (*Result, error) {
		asked := Question{api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: 1000}, time.Second}
		return Run(t.Context(), site, export, []Question{asked}, Options{Deadband: 0.01})
	}
	loose, exact := testtool.MustGet(estimate(`sum(load{feeder="1"})`, 30)), testtool.MustGet(estimate("sum(load)", 0))
	if loose.Sensors != 2 || loose.Streaming != (Rates{2, 3, 8}) || loose.Deadband != (Rates{1, 2, 6}) || loose.Gap != 1 {
		t.Errorf("got %+v", loose)
	}
	if loose.Answered[0] != 1 || exact.Answered[0] != 1 || exact.Bracket.Contacts < 0.9 || loose.Bracket.Contacts > exact.Bracket.Contacts/2 {
		t.Errorf("a loose question gives %+v, and an exact one %+v", loose, exact)
	}
	if _, err := estimate(`sum(load{feeder="2"})`, 1); err == nil {
		t.Error("a question about sensors with no readings was estimated")
	}
}

func TestNamesAreTakenFromTheColumnThatRepeatsSensors(t *testing.T) {
	numbered := testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\n1,load,0,9\n2,load,0,9\n3,load,0,9\n4,load,0,9\n5,load,0,9\n")))
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		// The other column has row numbers, or text of which one cell happens to be an id.
		headings, prefix := []string{"tag,id", "id,tag", "name,tag", "id,name"}[random.IntN(4)], []string{"", "x"}[random.IntN(2)]
		tags := []int{900, 900, 900, 1, 1, 2, 2}
		random.Shuffle(len(tags), func(i, j int) { tags[i], tags[j] = tags[j], tags[i] })
		text := "time,value," + headings
		for i, tag := range tags {
			text += fmt.Sprintf("\n%d,7,%d,%s%d", 1799280000+i, tag, prefix[:min(i, len(prefix))], i+1)
		}
		if e, err := ReadExport(strings.NewReader(text), numbered); err != nil || fmt.Sprint(e.Readings, e.Strangers) != "4 [900]" {
			t.Fatalf("%s\ngave %+v, %v", text, e, err)
		}
	}
}

func TestFirstOfAFewScansIsNoOldRow(t *testing.T) {
	text := "time,tag,value\n"
	for scan := range 4 {
		text += fmt.Sprintf("%[1]d.001,a,1\n%[1]d.002,b,1\n%[1]d.003,c,1\n", 1799280000+900*scan)
		e := testtool.MustGet(ReadExport(strings.NewReader(text), site))
		if e.Lead != 0 || e.Silence != 0 || e.Length.Round(time.Second) != time.Duration(scan)*15*time.Minute {
			t.Errorf("%d scans have a lead of %v, a silence of %v and a length of %v", scan+1, e.Lead, e.Silence, e.Length)
		}
	}
}

func TestRareQuestionIsCostedOverTheWholeReplay(t *testing.T) {
	text := "time,a\n"
	for s := range 601 {
		text += fmt.Sprintf("%d,%d\n", 1799280000+s, s%97)
	}
	export := testtool.MustGet(ReadExport(strings.NewReader(text), site))
	for _, every := range []time.Duration{2 * time.Minute, 5 * time.Minute, 9 * time.Minute} {
		asked := Question{api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 1000}, every}
		r := testtool.MustGet(Run(t.Context(), site, export, []Question{asked}, Options{Deadband: 0.01}))
		if each := r.Bracket.Contacts * every.Seconds(); each < 0.8 || each > 1.2 {
			t.Errorf("every %v, a question that needs one contact is given %.2f", every, each)
		}
	}
}

func TestHourThatComesTwiceIsNoticed(t *testing.T) {
	for _, c := range []struct {
		zones       [2]string
		newestFirst bool
		want        int
	}{{want: 1}, {newestFirst: true, want: 1}, {zones: [2]string{"+02:00", "+01:00"}}, {zones: [2]string{"+02:00", "+01:00"}, newestFirst: true}} {
		var rows []string
		for minute := range 120 {
			rows = append(rows, fmt.Sprintf("2026-10-25 02:%02d:00.%03d%s,%d\n", minute%60, minute, c.zones[minute/60], minute))
		}
		if c.newestFirst {
			slices.Reverse(rows)
		}
		if got := testtool.MustGet(ReadExport(strings.NewReader("time,a\n"+strings.Join(rows, "")), site)).Repeating; got != c.want {
			t.Errorf("%+v: %d sensors repeat an hour", c, got)
		}
	}
}
