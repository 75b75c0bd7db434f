package source

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStaticSourceNamesOnePoint(t *testing.T) {
	text := "DNP3://RTU/10/Analog/0x10?master=3&type=float32&deadband=0.5"
	p := testtool.MustGet(Parse(text)).(Static)
	if p.Channel.Address != "rtu:20000" || p.Association != (Association{10, 3}) || p.Form != Float32 || p.Index != 16 {
		t.Errorf("got %+v", p)
	}
	if f := FeedingOf(wire.Spec{Source: text, Period: time.Second}); f.Deadband != 0.5 || f.IsFed() {
		t.Errorf("got %+v", f)
	}
	for other, same := range map[string]bool{"rtu:20000/10/analog/16?master=4": true, "rtu/10/counter/16?master=3": false, "rtu/11/analog/16?master=3": false} {
		if (Origins(testtool.MustGet(Parse("dnp3://" + other)))[0] == Origins(p)[0]) != same {
			t.Errorf("%s is the same point: %t", other, !same)
		}
	}
}

func TestMistakeInAStaticSourceIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"10/analog/1":                       "add master=",
		"10/analog/1?master=10":             "both have the address 10",
		"65535/analog/1?master=3":           "outstation address",
		"10/analog/65535?master=3":          "index",
		"10/output/1?master=3":              "binary or counter",
		"10/analog?master=3":                "analog/INDEX",
		"10/binary/1?master=3&type=int16":   "type is for an analog",
		"10/analog/1?master=3&type=float64": "int32, int16, float32",
		"10/analog/1?master=3&deadband=-1":  "deadband",
		"10/analog/1?master=3&unit=1":       "unknown option",
	} {
		if _, err := Parse("dnp3://rtu/" + text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", text, err, want)
		}
	}
}

func TestStaticRequestFitsAFrameAndItsReplyAFragment(t *testing.T) {
	for step, want := range map[int][]int{1: {350, 50}, 2: append(slices.Repeat([]int{32}, 12), 16)} {
		var specs []wire.Spec
		for i := range 400 {
			specs = append(specs, wire.Spec{Source: fmt.Sprintf("dnp3://rtu/10/analog/%d?master=3", (399-i)*step)})
		}
		var sizes []int
		for _, r := range Group(specs) {
			sizes = append(sizes, len(r.Sensors))
		}
		if !slices.Equal(sizes, want) {
			t.Errorf("points %d apart make requests of %v", step, sizes)
		}
	}
}
