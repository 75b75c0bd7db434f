package sheet

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const clean = `id,station,quantity,unit,min,max,period_ms,max_rate,cost,latency_ms,feeder,region
t1,mill,temperature,°C,-40,180.5,1000,0.125,3,52,,north
l1,mill,load,kW,0,12500,200,,1,7.5,17,north
l2,dock,load,kW,0,2.25,200,,1.5,12,18,south
`

func mustRead(t testing.TB, text string) *inventory.Inventory {
	t.Helper()
	v, err := Read(strings.NewReader(text))
	testtool.Must(t, err)
	return v
}

func exported(t testing.TB, v *inventory.Inventory) string {
	t.Helper()
	var out bytes.Buffer
	testtool.Must(t, Write(&out, v))
	return out.String()
}

func TestReadSortsAndIndexes(t *testing.T) {
	v := mustRead(t, clean)
	want := inventory.Sensor{
		ID: "t1", Station: "mill", Quantity: "temperature", Unit: "°C", Limits: interval.Interval{Lo: -40, Hi: 180.5},
		Period: time.Second, MaxRate: 0.125, Cost: 3, Latency: 52 * time.Millisecond,
	}
	if i, ok := v.Find("t1"); !ok || i != 2 || v.List()[i] != want {
		t.Errorf("t1 is sensor %d: %+v", i, v.List()[i])
	}
	if want := []inventory.Station{{Name: "dock", First: 0, End: 1}, {Name: "mill", First: 1, End: 3}}; !reflect.DeepEqual(v.Stations, want) {
		t.Errorf("stations = %v", v.Stations)
	}
	if i, ok := v.Station("mill"); !ok || i != 1 {
		t.Errorf("Station(mill) = %d, %v", i, ok)
	}
	if got := []string{v.Label(0, "feeder"), v.Label(1, "Feeder"), v.Label(2, "feeder"), v.Label(0, "none")}; !reflect.DeepEqual(got, []string{"18", "17", "", ""}) {
		t.Errorf("labels = %q", got)
	}
	north, _ := v.Column("region").Lookup("north")
	if got := v.Column("region").Sensors(north); !reflect.DeepEqual(got, []int32{1, 2}) {
		t.Errorf("north = %v", got)
	}
}

func TestOnlyFourColumnsAreRequired(t *testing.T) {
	got := mustRead(t, "max,min,quantity,id\n9,1,flow,a").List()[0]
	want := inventory.Sensor{
		ID: "a", Station: "default", Quantity: "flow", Limits: interval.Interval{Lo: 1, Hi: 9},
		Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: 50 * time.Millisecond,
	}
	if got != want {
		t.Errorf("got %+v", got)
	}
}

func savedForms() map[string]string {
	header, rows, _ := strings.Cut(clean, "\n")
	continental := strings.NewReplacer(",", ";", ".", ",").Replace(clean)
	utf16 := func(order unicode.Endianness, text string) string {
		encoded, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
		return encoded
	}
	return map[string]string{
		"byte-order mark":    "\ufeff" + clean,
		"UTF-16 with tabs":   utf16(unicode.LittleEndian, strings.ReplaceAll(clean, ",", "\t")),
		"UTF-16 big-endian":  utf16(unicode.BigEndian, clean),
		"CR":                 strings.ReplaceAll(clean, "\n", "\r"),
		"CRLF":               strings.ReplaceAll(clean, "\n", "\r\n"),
		"no last newline":    strings.TrimSpace(clean),
		"semicolons":         strings.ReplaceAll(clean, ",", ";"),
		"decimal commas":     continental,
		"separator line":     "sep=;\n" + continental,
		"grouped thousands":  strings.Replace(continental, "12500", "12.500,00", 1),
		"spaced thousands":   strings.Replace(continental, "12500", "12\u00a0500", 1),
		"quoted thousands":   strings.Replace(clean, "12500", `"12,500.0"`, 1),
		"exponent":           strings.Replace(clean, "12500", "1.25E+04", 1),
		"typeset minus":      strings.Replace(clean, "-40", "−40", 1),
		"upper-case header":  strings.ToUpper(header) + "\n" + rows,
		"spelled-out header": strings.NewReplacer("period_ms", "Period (ms)", "max_rate", "Max rate").Replace(clean),
		"blank rows":         strings.ReplaceAll(clean, "\n", "\n\n,,,,\n  \n"),
		"title":              "Sensors; \"draft, by id\n\n" + clean,
		"padding":            strings.ReplaceAll(clean, ",", " , "),
		"empty columns":      "," + strings.ReplaceAll(clean, "\n", ",,\n,"),
	}
}

func TestSavedFormsReadLikeTheCleanFile(t *testing.T) {
	want := exported(t, mustRead(t, clean))
	for name, text := range savedForms() {
		t.Run(name, func(t *testing.T) {
			if got := exported(t, mustRead(t, text)); got != want {
				t.Errorf("got\n%swant\n%s", got, want)
			}
		})
	}
}

func TestDoubtfulNumberFollowsTheRestOfTheFile(t *testing.T) {
	for _, text := range []string{
		"id,quantity,min,max\na,q,0,1.234\nb,q,0,2.5",
		"id;quantity;min;max\na;q;0;1,234\nb;q;0;2,5",
		"id;quantity;min;max\na;q;0;1.234\nb;q;0;2.5",
	} {
		if got := mustRead(t, text).List()[0].Limits.Hi; got != 1.234 {
			t.Errorf("%q gave %v", text, got)
		}
	}
}

func TestRefusalsNameCauseAndLine(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(clean, old, replacement, 1) }
	crowded := "id,quantity,min,max\n"
	for i := range inventory.MaxStationSensors + 1 {
		crowded += fmt.Sprintf("s%d,q,0,1\n", i)
	}
	for _, c := range []struct{ text, want string }{
		{"", "no header row"},
		{"PK\x03\x04\x14\x00\r\x08", "spreadsheet"},
		{"Title\n" + edit(",max,", ",top,"), "line 2: the header has no column named max"},
		{edit("feeder", "Region"), "line 1: there are two columns named region"},
		{edit("period_ms", "period"), "line 1: column period looks like period_ms"},
		{edit("\n", "\r"), "line 1: only some lines end in a bare carriage return"},
		{"Title\n\n" + edit("l2", "t1"), `line 6: duplicate id "t1": line 4 has it too`},
		{edit("l2", ""), "line 4: id is empty"},
		{edit("l2", "l\x002"), `line 4: id "l\x002" contains a control character`},
		{edit("l2", strings.Repeat("x", 201)), "line 4: id is 201 bytes long"},
		{edit("-40", "200"), "line 2: min 200 is above max 180.5"},
		{edit("kW,0,2.25", "MW,0,2.25"), `line 4: mixed units: load is in "MW" here but in "kW" (line 3)`},
		{edit("dock,load", "dock,Load"), `line 4: quantity "Load" differs only in letter case`},
		{edit("°C", "\xb0C"), `line 2: unit "\xb0C" is not UTF-8`},
		{edit("12500", "NaN"), `line 3: max is "NaN", which is not a finite number`},
		{edit("0.125", "Inf"), `line 2: max_rate is "Inf", which is not`},
		{edit("12500", "1e999"), "line 3: max is \"1e999\", which is not"},
		{edit("12500", "0x10"), "line 3: max is \"0x10\", which is not"},
		{edit("12500", "12 kW"), `line 3: max is "12 kW", which is not`},
		{edit("12500", "1e300"), "line 3: max is 1e+300; it must be from"},
		{edit("0.125", "-1"), "line 2: max_rate is -1"},
		{edit("1000", "49"), "line 2: period_ms is 49; it must be from 50 to 3600000"},
		{edit("1000", "3600001"), "line 2: period_ms is 3600001; it must be from 50 to 3600000"},
		{edit("1000", "1e30"), "line 2: period_ms is 1e+30"},
		{edit("1.5", "0.5"), "line 4: cost is 0.5"},
		{edit("7.5", "-1"), "line 3: latency_ms is -1"},
		{edit("south", "south,east"), `line 4: column 13 holds "east" but has no heading`},
		{edit(",18,south", ""), "line 4: the header has 12 columns but this row has 10"},
		{edit("l1,", `"l1,`), "line 3: extraneous or missing \""},
		{edit("12500", `"12,500"`), `line 3: max is "12,500", which could mean 12.5 or 12500`},
		{"id;quantity;min;max\na;q;0;1.234\nb;q;0;2,5", `line 2: max is "1.234", which could mean 1.234 or 1234`},
		{edit("1000", `"1,000"`), `line 2: period_ms is "1,000", which could mean 1 or 1000`},
		{"id;quantity;min;max\na;q;0;1,234", `line 2: max is "1,234", which could mean`},
		{"id,quantity,min,max,source\na,q,0,1,ftp://meter", "line 2: a source is modbus:"},
		{crowded, `line 1002: station "default" has more than 1000 sensors`},
	} {
		if _, err := Read(strings.NewReader(c.text)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("want %q, got %v", c.want, err)
		}
	}
}

// Whatever Read accepts must survive both stored forms.
func FuzzRead(f *testing.F) {
	f.Add(clean)
	for _, text := range savedForms() {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if v, err := Read(strings.NewReader(text)); err == nil {
			checkRoundTrips(t, v)
		}
	})
}

func largeFile(sensors int) string {
	var text strings.Builder
	text.WriteString("id,station,quantity,unit,min,max,period_ms,max_rate,cost,latency_ms,feeder,region\n")
	for i := range sensors {
		fmt.Fprintf(&text, "s%d,st%d,q%d,kW,-40,180,1000,0.5,%d,%d,%d,r%d\n", i, i/25, i%3, 1+i%5, i%90, i/300, i%4)
	}
	return text.String()
}

func BenchmarkRead(b *testing.B) {
	for _, sensors := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(sensors), func(b *testing.B) {
			text := largeFile(sensors)
			b.ReportAllocs()
			for b.Loop() {
				mustRead(b, text)
			}
		})
	}
}
