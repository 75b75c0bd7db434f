package source

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
)

func TestDecode(t *testing.T) {
	unknown := math.NaN()
	for _, c := range []struct {
		options, wire string
		want          float64
	}{
		{"type=uint32", "01020304", 0x01020304},
		{"type=uint32&order=CDAB", "03040102", 0x01020304},
		{"type=uint32&order=badc", "02010403", 0x01020304},
		{"type=uint32&order=dcba", "04030201", 0x01020304},
		{"type=float64&order=cdab", "0000000000003ff8", 1.5},
		{"type=int16&scale=0.5&offset=1e+1", "fffc", 8},
		{"type=uint16", "ffff", unknown},
		{"type=uint16&nodata=none", "ffff", 65535},
		{"type=int16", "ffff", unknown},
		{"type=int32&order=cdab", "00008000", unknown},
		{"type=int16&nodata=0x8000", "ffff", -1},
		{"type=int16&nodata=-999", "fc19", unknown},
		{"type=int16&nodata=-999", "8000", unknown},
		{"type=int16&nodata=-999", "7fff", unknown},
		{"type=int16&nodata=-999", "ffff", -1},
		{"type=uint16&nodata=0", "ffff", unknown},
		{"type=uint16&nodata=0x8000&bit=3", "ffff", 1},
		{"type=float32&nodata=-1", "7f7fffff", unknown},
		{"type=float32&nodata=-1", "bf800000", unknown},
		{"type=int16", "7fff", unknown},
		{"type=int64", "7fffffffffffffff", unknown},
		{"type=float32", "7f7fffff", unknown},
		{"type=float32", "7f800000", unknown},
		{"type=uint16", "7fff", 32767},
		{"type=uint16&scale=0.01", "1374", 49.8},
		{"type=uint16&scale=0.1&offset=-40", "03b9", 55.3},
		{"type=float32", "42be3333", 95.1},
		{"type=float32&scale=0.001", "42be3333", 0.0951},
		{"type=float64&scale=1e300", "7fe0000000000000", unknown},
		{"type=int16&scale_register=1", "61a8ffff", 2500},
		{"type=int16&scale_register=2&scale=0.001", "75300000fffd", 0.03},
		{"type=int16&scale_register=1&order=badc", "03000200", 300},
		{"type=int16&scale_register=1", "61a88000", unknown},
		{"bit=0", "0001", 1},
		{"bit=17&type=uint32", "fffdffff", 0},
	} {
		s, err := Parse("modbus://meter/holding/0?" + c.options)
		if err != nil {
			t.Fatalf("%s: %v", c.options, err)
		}
		raw, _ := hex.DecodeString(c.wire)
		words := make([]uint16, len(raw)/2)
		for i := range words {
			words[i] = binary.BigEndian.Uint16(raw[2*i:])
		}
		got, err := s.(Register).Decode(0, words)
		if math.IsNaN(c.want) != (err != nil) || err == nil && got != c.want {
			t.Errorf("%s of %s: got %v, %v; want %v", c.options, c.wire, got, err, c.want)
		}
	}
}

func TestAddresses(t *testing.T) {
	s, err := Parse("modbus://[::1]/input/0100?type=int16&unit=0x11")
	if r, _ := s.(Register); err != nil || r.Gateway.Address != "[::1]:502" || r.Unit != 17 || r.Table != InputRegisters || r.First != 100 {
		t.Errorf("got %+v, %v", s, err)
	}
	s, err = Parse("opc.tcp://plc/ua?node=ns=2;s=A+B%26C#1")
	if n, _ := s.(Node); err != nil || n.Endpoint != (Endpoint{URL: "opc.tcp://plc:4840/ua"}) || n.ID != "ns=2;s=A+B&C#1" {
		t.Errorf("got %+v, %v", s, err)
	}
}

var mistakes = map[string]string{
	"meter:502":                                          "a source is",
	"modbus://m/holding/1":                               "type",
	"modbus://m/coil/1?type=int16":                       "unknown option",
	"modbus://m/holding/1?bit=16":                        "0 to 15",
	"modbus://m/holding/1?bit=1&type=float32":            "integer type",
	"modbus://m/holding/1?type=int16&scale_register=200": "read together",
	"modbus://m/holding/1?type=int32&scale_register=2":   "number itself",
	"modbus://m/holding/1?type=int32&max_read=1":         "read together",
	"modbus://m/coil/1?heartbeat_kind=toggle":            "holding/99",
	"modbus://m/coil/1?heartbeat=7":                      "holding/99",
	"modbus://m/coil/1?heartbeat_ms=500":                 "holding/99",
	"modbus://m/coil/1?masters=1":                        "any, one",
	"modbus://m/coil/1?retries=11":                       "0 to 10",
	"modbus://m/coil/1?retries=1&framing=rtu":            "does not go with",
	"modbus://m/coil/1?framing=ascii":                    "tcp, rtu",
	"opc.tcp://plc?node=i=1&stamps=never":                "reads, changes",
	"modbus://m/coils/1":                                 "table",
	"modbus://m/holding/65535?type=int32":                "0 to 65534",
	"modbus://m:0/holding/1?type=int16":                  "port",
	"modbus://m/holding/1?type=int16&unit=256":           "unit",
	"modbus://m/holding/1?type=int16&order=big":          "order",
	"modbus://m/holding/1?type=int16&scale=0,1":          "decimal point",
	"modbus://m/holding/1?type=int16&scale=0":            "cannot be 0",
	"modbus://m/holding/1?type=int16&sacle=2":            "unknown option",
	"modbus://m/holding/1?type=int16&type=int32":         "twice",
	"modbus://m/holding/1?type=int16&nodata=40000":       "nodata",
	"iec104://rtu/4001":                                  "object address",
	"iec104://rtu/65535/1":                               "common address",
	"iec104://rtu/1/1?overlap=yes":                       "queue, restart",
	"iec104://rtu/1/1?refusals=late":                     "early, queued",
	"iec104://rtu/1/1?group=17":                          "group",
	"iec104://rtu/1/1?group=1&ask=read":                  "interrogation",
	"opc.tcp://plc?node=Load":                            "node id",
	"opc.tcp://me:secret@plc?node=i=1":                   "login",
	"opc.tcp://plc?node=i=1&security=sign":               "security",
	"opc.tcp://plc?node=i=1&fingerprint=ab":              "64 hexadecimal",
	"opc.tcp://plc?node=i=1&user=../me":                  "user",
	"opc.tcp://plc?node=i=1&user=reader&security=none":   "password",
}

func TestMistakesAreNamed(t *testing.T) {
	for text, cause := range mistakes {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got %v, want an error about %q", text, err, cause)
		}
	}
}

func TestScalingGivesTheFloatOfTheDecimal(t *testing.T) {
	s, _ := Parse("modbus://meter/holding/0?type=uint16&scale=0.01&offset=1")
	for raw := range uint16(10_000) {
		want, _ := strconv.ParseFloat(fmt.Sprintf("%d.%02d", raw/100+1, raw%100), 64)
		if got, err := s.(Register).Decode(0, []uint16{raw}); got != want {
			t.Fatalf("%d gives %v, %v; want %v", raw, got, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range mistakes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		s, err := Parse(text)
		if r, ok := s.(Register); ok && err == nil && r.Span().End > 1<<16 {
			t.Errorf("%s runs past the last register", text)
		}
	})
}
